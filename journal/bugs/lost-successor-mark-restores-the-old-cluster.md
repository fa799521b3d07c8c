# lost-successor-mark-restores-the-old-cluster

**Found by** a model-run test on real processes. Release 0.7.0 has it.

**How it showed.** The store lost the old cluster's `successor` mark after a take-over. The next restore chose the old cluster, called it complete, and lacked every sale since. With one bit of that mark flipped, no restore worked. A test showed the same for a damaged `predecessor`, and a standby passed for live once its own was lost.

**Cause.** Which cluster was live rested on two objects that were written once and never checked.

**Fix.** Each fact now has two sources. A cluster was promoted if the `successor` mark names it, or its stored settings are no longer a standby's. It was replaced if it has that mark, or a promoted cluster names it as predecessor. If both marks of one take-over are lost, the restore asks for `--cluster`. `MarkScrub` also writes both marks and the seal again, for every take-over, so that neither old nodes nor a second standby can go live.

**Cost.** Five small reads for each past take-over, every five minutes, on the directory's leader.

**Test.** `LostMarksTest`.
