# A mock timer failed another test's file now and then

- **Found by** `verifier-files.test.ts`, in one CI run after two that passed.
- **Showed as** an uncaught "Cannot destructure property 'socket' of 'parser.deref(...)'" after a test had passed.
- **Cause.** One test left an idle `fetch` connection with a keep-alive timer of 3 s. Its socket closed during the next test, which mocks `clearTimeout`, so the
  real timer survived. The timer's callback in Node.js 20 throws if its parser has been collected by then. The product mocks no timer.
- **Reproduced** with those two tests and a forced collection every 200 ms: 10 of 10 runs threw, and 0 of 10 without the second test.
- **Failed.** The first attempt to reproduce it counted no error because the file had stopped at its start, for lack of sample archives.
- **Fix.** The test with mock timers moved, unchanged, to `verifier-timeouts.test.ts`, which is its own process. The three other files with mock timers open no socket.
- **Cost.** None.
