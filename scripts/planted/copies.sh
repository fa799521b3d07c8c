# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Copied data folders.
plant seal-unchecked copies directory/FolderWitness '!seal.fits(disk)' false
plant foreign-claim-ignored copies replica/Claim 'isDisplaced |= ' 'isDisplaced = false && '
plant copy-keeps-its-id copies replica/Admission 'claim.dropFolderId();' ''
plant copy-forgotten-at-restart copies directory/FolderWitness 'file.flag(saved.state == FolderState.COPY)' 'file.flag(false)'
plant seal-replaced-in-place copies directory/FolderSeal 'isSecond ? "seal-b" : "seal-a"' '"seal-a"' 'disk.delete(fileOf(isSecond));' ''
plant copies-start copies replica/RestartRule 'restsOnCopies && !hasSynchronousArchive()' false
plant copy-gives-up-a-peer copies replica/RestartRule 'restsOnCopies && !hasSynchronousArchive()' 'restsOnCopies && !hasSynchronousArchive() && abandoned.isEmpty()' \
  'return givesUp && ' 'return false && '
