# Journal

Each file records one decision or one bug, with its numbers, failures and wrong guesses. It describes the build of its time; [the manual](../README.md#documentation) describes today's.
`scripts/print-journal-index.sh >journal/README.md` regenerates this index.

## Decisions

- [What an audit reports](decisions/audit-report.md)
- [An audit in ten minutes](decisions/audit.md)
- [The baseline](decisions/baseline.md)
- [Hashed batching weights, and what branches on secrets](decisions/batching-weights.md)
- [The main job at full size, with the Bayer-Groth proof](decisions/bayer-groth-full-size.md)
- [The speed of the Bayer-Groth proof](decisions/bayer-groth-speed.md)
- [Browser voters on seven real replicas](decisions/browser-voters.md)
- [One schedule for fast, slow and hostile mixers](decisions/cascade-deadline.md)
- [A stateless verifier, and a pipeline for trustees](decisions/cascade-pipeline.md)
- [Who gets the next lease](decisions/cascade-schedule.md)
- [Distributing a shuffle](decisions/cascade.md)
- [Casting speed](decisions/casting.md)
- [When a step of the key ceremony ends](decisions/ceremony-liveness.md)
- [Hedging in the Java client](decisions/client-hedging.md)
- [Starting a short command](decisions/command-start-up.md)
- [Connection admission](decisions/connection-admission.md)
- [Consensus](decisions/consensus.md)
- [The count with slow links and crashes](decisions/count-under-faults.md)
- [The credential table at the national size](decisions/credential-table.md)
- [Where decryption shares are combined](decisions/decryption.md)
- [Design review of the election module and the commands](decisions/design-review-election.md)
- [Design review: the servers](decisions/design-review-servers.md)
- [Design review of the client and the tools](decisions/design-review-tools.md)
- [Why there is one result, and no late online voter](decisions/districts-and-additions.md)
- [A dress rehearsal, and a deposit for a court](decisions/dress-rehearsal-and-deposit.md)
- [Scheduling a trustee's duties](decisions/duty-scheduler.md)
- [Figures that left the manual](decisions/earlier-figures.md)
- [The shape of the field kernels](decisions/field-kernels.md)
- [A confirmed key is final](decisions/final-key.md)
- [Which refusals of a ballot are final](decisions/final-refusals.md)
- [The forecast of the result](decisions/forecast.md)
- [Forwarding pending entries](decisions/forwarding.md)
- [Faults at full size](decisions/full-size-faults.md)
- [The main job at full size, under manifest version 3](decisions/full-size-run.md)
- [Group arithmetic in Java](decisions/group-arithmetic.md)
- [A row needs the header's cell count](decisions/import-cell-count.md)
- [Warming up the vector kernels](decisions/kernel-warm-up.md)
- [One lease policy, and an allowance for each mixer](decisions/lease-allowance.md)
- [Binding signatures to the log](decisions/log-binding.md)
- [Restarting from summaries of the log](decisions/log-summaries.md)
- [Two manifest versions, one set of rules](decisions/manifest-versions.md)
- [The count on 32 cores](decisions/many-cores.md)
- [A restarted mixer keeps what it has verified](decisions/mixer-restart.md)
- [Two modules below the planned ten](decisions/modules.md)
- [The count's memory at the national size](decisions/national-count-memory.md)
- [40,000,000 ballots on one machine](decisions/national-run.md)
- [The largest election on separate machines](decisions/national-separate-machines.md)
- [Working in operators' networks](decisions/networks-and-hosts.md)
- [New-user trial](decisions/new-user-trial.md)
- [Node health](decisions/node-health.md)
- [A node's memory](decisions/node-memory.md)
- [The office's tools at 2^26 voters](decisions/office-at-national-size.md)
- [A model's walk-through of the officials' manual](decisions/office-walk-through.md)
- [One replica for a voter, and none for a watcher](decisions/one-replica.md)
- [Leads that were not followed](decisions/open-leads.md)
- [Backing up and reconfiguring a running node](decisions/operations.md)
- [A board that is short of CPU](decisions/overload.md)
- [An outside check of Bayer-Groth shuffles](decisions/own-shuffle-export.md)
- [What the package's runtime contains](decisions/package.md)
- [The page's host, or one registrar, can read and change browser voters' choices](decisions/page-host-trust.md)
- [The page's size](decisions/page-size.md)
- [Parallel tests](decisions/parallel-tests.md)
- [The participation list names every register id](decisions/participation-list.md)
- [New connections at the peak rate](decisions/peak-connection-rate.md)
- [What one replica can cost the others](decisions/peer-quotas.md)
- [Moving points to and from lanes](decisions/point-movement.md)
- [Checking the promises independently](decisions/promise-check.md)
- [A shuffle proof without commitments](decisions/proof-choice.md)
- [The prover's critical path](decisions/prover-critical-path.md)
- [Reading real registers](decisions/real-registers.md)
- [Twelve cold JVMs on two cores](decisions/rehearsal-start-up.md)
- [Keeping the links busy between steps](decisions/relay-overlap.md)
- [Who sends the chunks of a faulty relay](decisions/relay-substitutes.md)
- [The fault tests of release 0.3.0](decisions/release-checks.md)
- [Reading the Bayer-Groth code beside its specification](decisions/review-bayer-groth-code.md)
- [Review of sending ahead of a lease](decisions/review-early-release.md)
- [Review of the changes for the national size](decisions/review-national-size.md)
- [Review of orders, roll changes and collected statements](decisions/review-orders-and-statements.md)
- [Review of the last changes before release 0.3.0](decisions/review-release.md)
- [Roll changes in bulk, and court orders](decisions/roll-changes-and-court-orders.md)
- [The second verifier streams, and merges nothing](decisions/second-verifier-streaming.md)
- [The second verifier on 32 threads, and at 2^26 voters](decisions/second-verifier-threads.md)
- [Testing the specification with a second verifier](decisions/second-verifier.md)
- [Arranging the shuffle and decryption proofs](decisions/shuffle-proofs.md)
- [Merges and deletions before 0.3.0](decisions/simplification.md)
- [Decryption in slices](decisions/sliced-decryption.md)
- [Slow leaders and round timeouts](decisions/slow-leaders.md)
- [Small elections with the Bayer-Groth proof](decisions/small-elections.md)
- [Source review: the board, its formats and its libraries](decisions/source-review-board.md)
- [Proofs, secrets, state and arithmetic against their sources](decisions/source-review-proofs.md)
- [Review of manifest version 2 and the trustee's pipeline](decisions/source-review-rules.md)
- [A bound on the delay by stalling mixers](decisions/stall-bound.md)
- [The arithmetic of a merged step](decisions/step-arithmetic.md)
- [The fastest possible step](decisions/step-floor.md)
- [An audit in bounded memory, over a network, and from a mirror](decisions/streaming-audit.md)
- [Keeping the verifiers busy](decisions/streaming-verification.md)
- [An outage across the close](decisions/suspension.md)
- [Translations are part of the manifest](decisions/translations.md)
- [Keeping ballots unlinkable when mixers may time out](decisions/trust-model.md)
- [The count on a realistic network](decisions/unequal-networks.md)
- [Scenarios and timings after manifest version 2](decisions/version-2-runs.md)
- [The fault scenarios under manifest version 4](decisions/version-4-scenarios.md)
- [Numbering voters without a shared list](decisions/voter-list.md)
- [Cheap connections, and shedding before the handshake](decisions/voter-overload.md)
- [The voter's state and requests](decisions/voter-state.md)
- [Delivering the voting page](decisions/voting-page.md)

## Bugs: audit

- [An interrupted archive was left invalid by a shorter source](bugs/audit/archive-from-a-shorter-source.md)
- [`archive` failed on a log-only backup that names a newer blob](bugs/audit/archive-of-a-log-only-backup.md)
- [A state file hung a follower and broke an archive](bugs/audit/audit-state-file.md)
- [Non-ASCII characters in a URL's path](bugs/audit/non-ascii-urls.md)
- [Over HTTP, `audit` called an overlong file unavailable](bugs/audit/overlong-response-rule.md)
- [The verifiers named different rules for a file with an extra byte](bugs/audit/oversized-file-rules.md)
- [`audit --result` accepted omitted findings for a manifest of version 3](bugs/audit/result-omitted-findings.md)
- [A false result file passed as version 1](bugs/audit/result-version.md)
- [One other source failed the audit of a valid election](bugs/audit/several-sources.md)
- [Versions 2 and 3 had no test vectors, and the verifiers named different rules](bugs/audit/verifier-comparison.md)

## Bugs: board

- [A replica with a fork alarm exited after a restart](bugs/board/alarmed-replica-exits-after-restart.md)
- [One read error deleted an intact blob file, and an unopenable one failed every start](bugs/board/blob-read-errors.md)
- [A database salvage failed a start, and could discard the last copy](bugs/board/database-salvage.md)
- [Rejected entries let two replicas depose an honest leader](bugs/board/deferred-entries.md)
- [After a fork, running replicas exited or stalled without an alarm](bugs/board/fork-without-an-alarm.md)
- [A replica with a fork alarm still gave receipts](bugs/board/receipts-after-a-fork-alarm.md)
- [Leaders with wrong clocks cost whole rounds](bugs/board/refused-rounds.md)
- [Restored replicas signed fork evidence against themselves](bugs/board/restored-replicas-retracted.md)
- [Running replicas exited when a replica of another branch started](bugs/board/running-replicas-exit-at-a-fork.md)
- [A slow board refused every voter while its ticks closed the polls](bugs/board/slow-board-refused-voters.md)
- [The replica that adopted a disk became stale again](bugs/board/stale-adopter.md)
- [An outdated fsync measurement let two leaders stop the board](bugs/board/stale-fsync-estimate.md)
- [A transient failure to create a thread disabled a replica](bugs/board/thread-creation-failure.md)
- [A restart loop filled the disk with damaged databases](bugs/board/unbounded-damaged-databases.md)
- [A running replica that lacked a logged blob was ready](bugs/board/unnoticed-missing-blob.md)
- [An adopted copy of the board was never synced](bugs/board/unsynced-board-copy.md)
- [Two starts during write errors deleted an intact database](bugs/board/write-errors-deleted-the-database.md)

## Bugs: client

- [`vote` cast the wrong choice for an ambiguous answer](bugs/client/ambiguous-answer.md)
- [One replica could make the commands report a wrong election id](bugs/client/command-single-other-manifest.md)
- [A reader took its own hedge delays for a slow link](bugs/client/hedge-delays-as-congestion.md)
- [A mailed receipt of the current postponement was called superseded](bugs/client/mailed-receipt-notes.md)
- [Commands refused the link in a QR code](bugs/client/pasted-links.md)
- [A receipt in a saved mail was refused](bugs/client/quoted-printable-receipt.md)
- [Receipt checks failed after a staggered shutdown](bugs/client/receipt-checks-after-the-outcome.md)
- [Copies of a receipt in one file were merged or ignored](bugs/client/receipt-copies-in-one-file.md)
- [An HTML copy added its signatures to a receipt](bugs/client/receipt-html-copy.md)
- [A resend overwrote a receipt](bugs/client/receipt-overwrite.md)
- [A page header cut off a receipt's signatures](bugs/client/receipt-page-headers.md)
- [`vote | tee` showed the codes and cast without a review](bugs/client/redirected-terminal.md)
- [A report that could not be written exited 0](bugs/client/standard-output-errors.md)

## Bugs: count

- [Seven mixers could destroy the tally](bugs/count/absent-mixer-shares.md)
- [Duty threads that other parties could hold](bugs/count/duty-capture.md)
- [An outage of the board omitted a running mixer](bugs/count/heartbeats-after-an-outage.md)
- [Blobs that were lost later needed a restart, and lost plaintexts never returned](bugs/count/late-blob-loss.md)
- [False plaintexts just before the result named nobody](bugs/count/late-false-plaintexts.md)
- [A logged blob that no replica had stopped the count for good](bugs/count/lost-logged-blob.md)
- [A finished replica that restarted without a quorum never checked its shares](bugs/count/no-view-after-the-outcome.md)
- [A running honest mixer was omitted](bugs/count/omitted-honest-mixer.md)
- [Plaintexts that were lost after the mixers had read them stopped the count](bugs/count/plaintexts-lost-after-reading.md)
- [A blob could be logged after every copy was gone](bugs/count/stale-acknowledgements.md)
- [Successive link faults omitted a running mixer](bugs/count/successive-link-faults.md)
- [A replica reported `shares_checked` after skipping an unreadable shard](bugs/count/unreadable-shard-skipped.md)
- [An unreadable trustee record prevented every start](bugs/count/unreadable-trustee-record.md)

## Bugs: network

- [A full listener closed the new connections of voters behind a carrier's NAT](bugs/network/carrier-eviction.md)
- [Connections to a machine that lost power](bugs/network/dead-connections.md)
- [Networks without credentials locked out auditors](bugs/network/download-queue.md)
- [`Expect: 100-continue` got no interim response](bugs/network/expect-continue.md)
- [A client chose its address through a quoted string in `Forwarded`](bugs/network/forwarded-quoted-strings.md)
- [256 networks could fill a table of voters' requests](bugs/network/full-request-tables.md)
- [The handshake gate discarded a consensus link's first bytes](bugs/network/handshake-bytes.md)
- [One pause of a replica stopped its handshakes while the load lasted](bugs/network/handshake-collapse.md)
- [The HTTP/2 client overflowed its stack when a connection ended](bugs/network/http2-error-recursion.md)
- [HTTP/2 bodies stalled until their timeout](bugs/network/http2-stalled-bodies.md)
- [A long upload dropped a replica at its first error](bugs/network/long-upload-retries.md)
- [nginx never served a renewed certificate](bugs/network/nginx-renewal.md)
- [The OpenAPI file refused every new manifest](bugs/network/openapi-manifest-version.md)
- [Statuses 414 and 431 had no JSON body and no CORS header](bugs/network/oversized-request-heads.md)
- [nginx's own errors were unreadable for the page](bugs/network/proxy-errors.md)
- [nginx served a hung replica's last status without end](bugs/network/proxy-stale-status.md)
- [No transfer completed on a slow link](bugs/network/slow-link-transfers.md)
- [A flood refused the first ballots of its whole network](bugs/network/suspect-neighbours.md)
- [One network without a credential stopped all revotes](bugs/network/suspect-networks.md)

## Bugs: office

- [A backup failed if a pending postponement was logged meanwhile](bugs/office/backup-of-a-logged-postponement.md)
- [The certificate's close was the end of a suspension](bugs/office/certificate-closing-time.md)
- [The certificate omitted embargo extensions](bugs/office/certificate-embargo-extensions.md)
- [A certificate cannot know local time after a clock change](bugs/office/certificate-region.md)
- [Three verdicts on certificates were wrong](bugs/office/certificate-verdicts.md)
- [The certificate for too few ballots claimed a verified decryption](bugs/office/certificate-without-totals.md)
- [A close typed in UTC was printed in UTC](bugs/office/close-typed-in-utc.md)
- [A pending postponement was promised an effect that it did not have](bugs/office/competing-postponements.md)
- [An older receipt replaced a damaged stored postponement](bugs/office/damaged-stored-postponement.md)
- [Two ways to lose a signed embargo extension](bugs/office/embargo-extension-races.md)
- [One faulty leader could log an expired postponement](bugs/office/expired-postponement.md)
- [A second filter hid a voter's death](bugs/office/import-death-with-two-filters.md)
- [Ineligible or repeated people got codes](bugs/office/import-eligibility.md)
- [Stray quotes in an address absorbed rows with only a warning](bugs/office/import-enclosed-rows.md)
- [Four kinds of wrong envelope had no finding](bugs/office/import-envelope-parts.md)
- [Letters went to wrong addresses without a finding](bugs/office/import-envelopes.md)
- [Ordinary headers were not understood](bugs/office/import-headers.md)
- [Rows that omit an empty optional last cell were rejected](bugs/office/import-omitted-optional-cells.md)
- [A rebuild prints the residence instead of an incomplete mailing address](bugs/office/import-rebuilt-mailing-address.md)
- [The row order decided which rows were rejected](bugs/office/import-row-order.md)
- [Sorting the rows caused three faults](bugs/office/import-row-sort.md)
- [The import dropped or misread voters without a finding](bugs/office/import-row-structure.md)
- [A list of fixed width accepted rows that lack a cell](bugs/office/import-short-rows.md)
- [Two choices could look the same](bugs/office/invisible-choice-differences.md)
- [Errors in a JSON file did not name their cause](bugs/office/json-error-causes.md)
- [Letters stated a close that the registrar knew to be outdated](bugs/office/outdated-close-in-letters.md)
- [`postpone submit` miscounted the replicas that hold a postponement](bugs/office/postponement-holder-count.md)
- [A short outage across the close lost a pending postponement](bugs/office/postponement-in-a-short-outage.md)
- [A postponement was reported as stored after its write had failed](bugs/office/postponement-write-failure.md)
- [A rebuilt directory sent a code to a former address](bugs/office/rebuild-former-address.md)
- [A registrar's directory could not be rebuilt by a later release](bugs/office/registrar-rebuild.md)
- [An earlier `--address-line` overrode a rebuild's address](bugs/office/reissue-address-after-rebuild.md)
- [`reissue sign` showed another address than the letter's](bugs/office/reissue-displayed-address.md)
- [`extend-embargo propose` ignored earlier extensions](bugs/office/repeated-embargo-extensions.md)
- [`reissue submit` lost its receipt when only one replica answered](bugs/office/submit-without-quorum.md)
- [Superseded changes were called in effect, and a postponed close was not in local time](bugs/office/superseded-changes.md)
- [`submit` called a change "in effect" without having established it](bugs/office/unestablished-change-state.md)

## Bugs: operations

- [A timely verdict could fire a critical alert](bugs/operations/awaited-verdict-alert.md)
- [`restore` refused a backup that `backup` had accepted](bugs/operations/backup-foreign-files.md)
- [`backup --json` printed two objects](bugs/operations/backup-json-twice.md)
- [`backup` and `restore` blamed the target for a read error](bugs/operations/backup-read-errors.md)
- [A backup without a log succeeded](bugs/operations/backup-without-a-log.md)
- [A full backup could lack logged blobs and exit 0](bugs/operations/backup-without-logged-blobs.md)
- [`backup` needs a writable source](bugs/operations/backup-writes-to-its-source.md)
- [Two published builds called themselves 0.2.0](bugs/operations/build-number.md)
- [Two concurrent passphrase changes both reported success](bugs/operations/concurrent-passphrase-changes.md)
- [A second restore deleted the first one's files](bugs/operations/concurrent-restores.md)
- [The documents contradicted each other](bugs/operations/document-contradictions.md)
- [An expired certificate went unnoticed after the outcome](bugs/operations/expired-certificate-after-the-outcome.md)
- [A failed passphrase change had changed the passphrase](bugs/operations/failed-passphrase-change.md)
- [The voting margin counted replicas that were no spares](bugs/operations/false-voting-margin.md)
- [A node of 0.1.0 showed only as unreachable](bugs/operations/first-release-unreachable.md)
- [A key that ran twice was missed, and a healthy count raised a critical alert](bugs/operations/health-reports.md)
- [A mixer whose disk hung stayed ready](bugs/operations/hung-mixer-disk.md)
- [A replica that refused ballots showed as ready](bugs/operations/invisible-reported-fork.md)
- [A full blob volume raises no alert](bugs/operations/linked-blob-volume.md)
- [A data directory was unreadable with a `noexec` temporary directory](bugs/operations/noexec-temporary-directory.md)
- [The package refused encodings that a checkout reads](bugs/operations/package-charsets.md)
- [A package extracted over another ran classes of both](bugs/operations/package-overlay.md)
- [`key passphrase` failed after changing the passphrase](bugs/operations/passphrase-without-chown.md)
- [Preflight passed another replica's board](bugs/operations/preflight-foreign-board.md)
- [`preflight` printed no verdict on a full disk or with invalid files](bugs/operations/preflight-without-verdict.md)
- [A rolling restore lost logged blobs](bugs/operations/ready-before-the-blobs.md)
- [An outdated status document passed as ready](bugs/operations/ready-from-a-stale-cache.md)
- [Mixers with full disks counted as ready](bugs/operations/ready-with-a-full-disk.md)
- [`replica recover` does not show that a disk is restored](bugs/operations/recover-omits-disk-status.md)
- [The status named a healthy replica that waited for a mixer](bugs/operations/status-names-waiting-replica.md)
- [A reload accepted a certificate that clients refuse](bugs/operations/weak-certificates.md)

## Bugs: page

- [A replica served a damaged voting page](bugs/page/damaged-voting-page.md)
- [Idle connections blocked the demo's page server](bugs/page/demo-page-descriptors.md)
- [An invalid browser locale stopped the page](bugs/page/invalid-browser-locale.md)
- [The public page blamed the viewer's connection for the servers' errors](bugs/page/page-error-responses.md)
- [Without storage, Finish did not clear other tabs](bugs/page/page-finish-without-storage.md)
- [The page queried a shorter finished log only once](bugs/page/page-finished-log-retry.md)
- [A double tap on the idle warning cast the ballot](bugs/page/page-idle-double-tap.md)
- [Enter or Space on the idle warning cast the ballot](bugs/page/page-idle-keyboard.md)
- [A reload lost the letter's language](bugs/page/page-language-reload.md)
- [The page could show only one translation of each base language](bugs/page/page-language-variants.md)
- [Waiting pages prolonged an outage](bugs/page/page-retry-schedule.md)
- [Each scan renewed the 10 minutes of the codes scanned earlier](bugs/page/page-scanned-code-expiry.md)
- [One replica could make the page report another election](bugs/page/page-single-other-manifest.md)
- [The public page named the wrong winner if a choice had the id `prototype`](bugs/page/page-tally-ids.md)
- [A tap 0.7 s after "Change" can be absorbed](bugs/page/page-tap-after-change.md)
- [The public page showed one replica's turnout and exclusions as final](bugs/page/page-unconfirmed-exclusions.md)
- [The public page announced an outage on one replica's word](bugs/page/page-unconfirmed-outage.md)
- [A tab that could not connect kept its letter's code past Finish](bugs/page/page-unconnected-tab.md)

## Bugs: testing

- [Races in the browser tests](bugs/testing/browser-test-races.md)
- [The fault tests ran neither the default rules nor the strongest staller](bugs/testing/default-rules-under-test.md)
- [Faults that the scenarios found](bugs/testing/fault-scenarios.md)
- [The history checker ignored six rules](bugs/testing/history-checker-rules.md)
- [Fault tests that were changed after failing](bugs/testing/loosened-tests.md)
- [A mock timer failed another test's file now and then](bugs/testing/mock-timers-and-sockets.md)
- [`OverloadTest` failed now and then](bugs/testing/overload-test-disconnects.md)
- [A planted bug that two mixers showed](bugs/testing/planted-factor-reuse.md)
- [Few new voters after a power loss: not reproduced](bugs/testing/power-loss-recovery-lead.md)
- [A rehearsal gave up before its election did](bugs/testing/rehearsal-stall-timeout.md)
- [One restarted replica hung a test after the result](bugs/testing/restart-just-after-the-result.md)
- [The fault harness copied a disk before its process had stopped](bugs/testing/snapshot-disk-race.md)
- [Five scenarios that had failed on 4 cores](bugs/testing/starved-scenarios.md)
- [The replica's tests could give one port to two listeners](bugs/testing/test-port-allocated-twice.md)
- [Three tests could not fail for their stated reason](bugs/testing/tests-that-could-not-fail.md)
- [Bugs of `194d8c7` that an unreleased branch showed](bugs/testing/unreleased-branch.md)
