package pay.tessaly.cluster.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;

/** Linux's calls that the JDK lacks. */
final class Libc {
    private static final int O_WRONLY_CLOEXEC = 0x80001;
    private static final int FALLOC_FL_PUNCH_HOLE_KEEP_SIZE = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final long FS_IOC_GETVERSION = 0x80087601L;
    private static final int MADV_RANDOM = 1;
    private static final int MADV_WILLNEED = 3;
    private static final long PAGE_BYTES = 4096;

    /** It is kept, since event loops call it. */
    private static final MethodHandle MADVISE =
            find("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private Libc() {}

    /** Otherwise each missing page of a mapping would be read with megabytes of its neighbours. A failure only costs time. */
    static void adviseRandomAccess(MemorySegment mapped) {
        advise(mapped, MADV_RANDOM);
    }

    /** Has the kernel read these pages in the background. */
    static void readAhead(MemorySegment mapped) {
        advise(mapped, MADV_WILLNEED);
    }

    private static void advise(MemorySegment mapped, int advice) {
        long start = mapped.address() & -PAGE_BYTES;
        try {
            var _ = (int) MADVISE.invokeExact(start, mapped.address() + mapped.byteSize() - start, advice);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** For a file that is synced. A failure only leaves it cached. */
    static void dropFromCache(Path file) {
        withDescriptor(file, descriptor -> (int) call(
                "posix_fadvise",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT),
                descriptor,
                0L,
                0L,
                POSIX_FADV_DONTNEED));
    }

    /** Returns whether it was done. */
    static boolean punchHole(Path file, long position, long length) {
        return withDescriptor(file, descriptor -> (int) call(
                "fallocate",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
                descriptor,
                FALLOC_FL_PUNCH_HOLE_KEEP_SIZE,
                position,
                length));
    }

    /** That of the file's inode, or 0 if the file system doesn't tell it. */
    static int generationOf(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment generation = arena.allocate(JAVA_LONG);
            withDescriptor(file, descriptor -> (int) call(
                    "ioctl",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                    descriptor,
                    FS_IOC_GETVERSION,
                    generation));
            return generation.get(JAVA_INT, 0);
        }
    }

    /** Returns whether the file could be opened, and the call gave 0. */
    private static boolean withDescriptor(Path file, IntUnaryOperator use) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) call(
                    "open",
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
                    arena.allocateFrom(file.toString()),
                    O_WRONLY_CLOEXEC);
            if (descriptor < 0) {
                return false;
            }
            int result = use.applyAsInt(descriptor);
            call("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
            return result == 0;
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle find(String function, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature);
    }

    static Object call(String function, FunctionDescriptor signature, Object... arguments) {
        MethodHandle handle = find(function, signature);
        try {
            return handle.invokeWithArguments(arguments);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
