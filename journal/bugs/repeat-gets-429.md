# repeat-gets-429

**Found by** a model's reading of the manual and the journal.

**How it showed.** In overload, the repeat of a saved checkout gets 429.

**Cause.** The node refuses before it asks the shard's leader, who alone knows a repeat.

**Open.** Looking for a repeat first [collapsed under load](../admission.md) when it was tried, and no other fix was.
The Java client reports such a write as unknown.

**Test.** `OpenAnswersTest.theRepeatOfASavedOrderGetsThroughAnOverload` is expected to fail.
