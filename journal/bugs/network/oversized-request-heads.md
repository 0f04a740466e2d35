# Statuses 414 and 431 had no JSON body and no CORS header

**Found by** a tester (model). A page sees such a response as a network error.

**Cause.** Vert.x answers a request that its HTTP/1 decoder refuses without calling the router, also with 400 for invalid syntax. Netty does the same for an
HTTP/2 header list above the announced size.

**Fix.** Refused HTTP/1 requests go to the router too, and `RequestHeadValidator` chooses the error. HTTP/2 announces 32 KiB, so that the router sees
the requests between the documented limits and that size.

**Cost.** An HTTP/2 target of 4 to 8 KiB, which the documented limit excluded, is now refused. Beyond 32 KiB Netty still answers without a body, and so
does Vert.x with 501 for an unknown HTTP version.

**Test.** `InvalidRequestTest`: all five cases failed.
