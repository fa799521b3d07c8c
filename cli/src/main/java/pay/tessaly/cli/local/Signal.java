package pay.tessaly.cli.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The signals that Java can't send by itself, with Linux's numbers. */
enum Signal {
    CONT(18),
    STOP(19);

    @SuppressWarnings("restricted")
    private static final MethodHandle KILL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                    FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT));

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    void sendTo(Process process) {
        try {
            KILL.invokeExact(Math.toIntExact(process.pid()), number);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
