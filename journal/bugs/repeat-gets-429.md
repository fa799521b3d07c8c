# repeat-gets-429

**Found by** a model's reading of the manual and the journal.

**How it showed.** In overload, the repeat of a saved checkout gets 429.

**Cause.** The node refuses before it asks the shard's leader, who alone knows a repeat.

**Open.** Looking for a repeat first [collapsed under load](../admission.md) when it was tried, and no other fix was.
No rule can spare every repeat. A node whose shard doesn't answer in time sees the same for a repeat as for a new order,
and must refuse a new one. So a 429 speaks only of its own attempt. The Java client reports such a write as unknown.

**Test.** `OpenAnswersTest.theRepeatOfASavedOrderGetsThroughAnOverload` is expected to fail.
