# Without storage, Finish did not clear other tabs

**Found by** a review (model), and reproduced in Chromium by the test below.

**Cause.** Tabs learn of the session's end only by comparing an id in `localStorage`.

**Fix.** A tab whose storage has failed also announces Finish and a sign-in on a `BroadcastChannel`.

**What no page can do.** A browser that gives each tab its own storage partition also separates their channels, cookies and workers.
A message through a server would need something that identifies the device, which is what such a browser withholds. There each tab ends
with its own Finish, or after 10 minutes without input.

**Cost.** None.

**Test.** "finishing clears another tab if the browser denies storage" in `web/test/screens/sessions.ts`.
