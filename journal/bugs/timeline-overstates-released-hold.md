# timeline-overstates-released-hold

**Found by** a model-run test of the console.

**How it showed.** With `tok_decline_second_capture` on 25.99 and 10.00, the timeline showed 35.99 released and 25.99 refunded.

**Cause.** A void's amount was the order's total less the legs that were *sold*. A capture that is refunded sells nothing, but has left the hold.

**Fix.** It is the total less the captures that succeeded, in the API, so the command's timeline has it too.

**Test.** `console/test/true-words.js`.
