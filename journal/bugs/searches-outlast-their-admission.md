# searches-outlast-their-admission

**Found by** `BacklogAfterResumeTest`, when a new step of the restore shifted its timing.

**How it showed.** Between the resume and the finish, 500 checkouts a second met a gateway that takes 100 calls. With six different starts, 120 to 704 were accepted in 30 s, where 750 fit. The test had passed by the luck of its seed.

**Cause.** Searches queued behind the rate limit for longer than a request stays admitted, so most were made for requests that were then refused.

**Fix.** A node answers 429 to an unknown id while its oldest search has waited over 100 ms for its turn. With nine starts, 679 to 728 were accepted.

**Test.** `BacklogAfterResumeTest`, unchanged.
