# Syncing a file that doesn't grow

These are [speed runs](README.md#reading-older-entries) from before 0.3.

With three writers and a bulk writer beside them, *busy*, `fdatasync` after 24 KB took 650-900 us and 160-200 us of CPU on
a growing file, and 350-410 us and 70-78 us on an existing one. The log now writes over its old segments.
