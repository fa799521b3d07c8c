package pay.tessaly.daemon;

import pay.tessaly.daemon.rehearsal.RehearsingNodeCommand;
import pay.tessaly.daemon.rehearsal.TrainCommand;

/** The entry point of {@code tpay node}, and of {@code tpay train}, whose cache fits only the class path that made it. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        RootCommand.prepareProcess(arguments);
        System.exit(RootCommand.parser(
                        tpay -> tpay.addSubcommand(RehearsingNodeCommand.class).addSubcommand(TrainCommand.class))
                .execute(arguments));
    }
}
