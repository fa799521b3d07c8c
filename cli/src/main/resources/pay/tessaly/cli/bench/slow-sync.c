/* Preloaded into a node: while the file SWITCH exists, each of its syncs takes DELAY_US longer. */
#include <sys/syscall.h>
#include <unistd.h>

static int sync_late(long call, int file) {
    if (access(SWITCH, F_OK) == 0) usleep(DELAY_US);
    return (int) syscall(call, file);
}

int fsync(int file) { return sync_late(SYS_fsync, file); }

int fdatasync(int file) { return sync_late(SYS_fdatasync, file); }
