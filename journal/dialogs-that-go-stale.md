# Dialogs that go stale

**The problem.** Most requests fix what they move: an amount, a seller, perhaps a version. Some don't. A release moves all
that is pending, a funded refund is divided by what is left, and a run pays each balance as it finds it. A dialog for one
of those can stay open for minutes. Two dialogs had each grown a check of their own, and a model-run test found three
more that had none.

| Option | Result |
| --- | --- |
| A check in each dialog's action | This was the state. Each new dialog could forget it, and each worded it differently |
| Read again for every dialog | Those whose request fixes the amount gain nothing, and could no longer send while a read fails |
| The effect says how to read itself again, and `dialog.js` compares all that it showed | Taken |
| A precondition in each request | It would close the last gap, but adds fields to the API and to three commands. Only a full refund has one, `max_amount` |

If the effect differs, the dialog shows the new one and sends nothing, and the user may agree again. The comparison is
skipped only for a request that is already saved. We first skipped it after any lost answer, which let a request that had
never arrived go with other shares.

A run's total moves with every sale, so a strict comparison could never be passed. Its new total is shown once. After
that only a new warning stops it, and its words say that it pays each balance as it finds it.

**What is left.** A change between that read and the request's commit still counts, which is usually some milliseconds.
The result then states what did move.
