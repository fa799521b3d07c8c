# replace-waits-for-the-spare

**Found by** a model-run test on real processes. Release 0.7.0 has it.

**How it showed.** With the spare store down, `archive enable --replace` gave the old archive up, copied everything, and never came on. The status blamed the new archive.

**Cause.** The spare's failures were counted with the archive's, and any failure keeps a new archive from coming on.

**Fix.** They are counted apart, named as the spare's, and reported only once the copy has ended. A new field in the nodes' reports would show them during the copy too, but the status exits 1 then anyway.

**Cost.** None.

**Test.** `EitherStoreTest.aNewArchiveComesOnWhileTheSpareIsDown`.
