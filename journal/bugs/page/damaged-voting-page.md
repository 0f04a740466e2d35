# A replica served a damaged voting page

- **Found by** a tester (model), who zeroed 4 KiB of the pinned page. `preflight` passed, and voters got a blank page.
- **Cause.** Only the presence of the content security policy was checked.
- **Fix.** Each hash in that policy must match a script or style. That needs no stored checksum, so it also covers existing directories and backups.
- **Cost.** A replica with such a page does not start until the page is replaced. `backup` and `restore` still copy it, so that it never costs a log. The markup around the script and style is not checked.
- **Test.** `VotingPageTest`.
