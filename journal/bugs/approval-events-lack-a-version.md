# Events of approvals lacked the `version` that receivers order by

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** Webhooks arrive in any order, and the manual says to go by `version`. An approval had none, though it can be asked for again after it has ended. A hold had none either.

**Fix.** Both have one. An approval's follows from when its round began and from its status, so events that earlier releases stored have it too. A counter would have needed a new format, and left those without.

**Cost.** One field in each answer. An approval's versions are large, and not consecutive.

**Test.** `EventVersionsTest`.
