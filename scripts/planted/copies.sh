# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Copied data folders.
plant seal-unchecked copies:2 directory/FolderWitness '!seal.fits(disk)' false
plant foreign-claim-ignored copies:12 replica/Claim 'isDisplaced |= ' 'isDisplaced = false && '
plant copy-keeps-its-id copies:12 replica/Admission 'claim.dropFolderId();' ''
plant copy-forgotten-at-restart copies:8 directory/FolderWitness 'file.flag(saved.state == FolderState.COPY)' 'file.flag(false)'
plant seal-replaced-in-place copies:20 directory/FolderSeal 'isSecond ? "seal-b" : "seal-a"' '"seal-a"' 'disk.delete(fileOf(isSecond));' ''
plant copies-start copies:2 replica/RestartRule 'if (restsOnCopies) {' 'if (false) {'
plant copy-gives-up-a-peer copies:3 replica/RestartRule 'if (restsOnCopies) {' 'if (restsOnCopies && abandoned.isEmpty()) {' \
  'return givesUp && ' 'return false && '
