# lost-segment-comes-back-in-pieces

**Found by** seed 3 of `lazy-damaged-segments`. **Fixed.**

**How it showed.** A replica lost the segment of bytes 14 to 1043 and restarted. It got every record back, but its first file then ended at 590, so it never had its peers' file again. A slow scrub was the first guess, and was wrong.

**Cause.** Outlines end where the store's objects do, which may be inside a segment. A lacking segment was sealed one outline at a time, and the sealer took what lay beyond the last outline for a gap of its own. A peer's whole file is refused once such a piece overlaps it.

**Fix.** A lacking segment is filled to its usual end, from as many outlines as that takes and then from the history's own file. The sealer leaves a gap alone while the segment before it is lacking.

**What is left.** If the newest segment is lost while the outlines end inside it, it may still come back as two files. No record is lost by that. A backup from that replica copies those 4 MiB once more. To rule it out, a new replica would have to seal nothing until it was whole, which isn't worth that.

**Test.** That seed.
