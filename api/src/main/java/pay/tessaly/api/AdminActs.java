package pay.tessaly.api;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.backoffice.audit.SettingActs;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.money.part.AuditLog.Dated;
import pay.tessaly.money.saga.Act;

/** Names an admin's request for the audit log, by its path, and files it there. */
public record AdminActs(Exchange exchange) {
    /** The ledger may be down, as when an operator pauses intake. */
    private static final long FILING_MS = 500;

    /**
     * Null while the cluster has no audit log.
     *
     * @param created what the request makes, if the path doesn't name it
     */
    @Nullable
    Act act(String created) {
        if (!exchange.placement().featureLevel().atLeast(FeatureLevel.V0_5)) {
            return null;
        }
        String name = word(3);
        Act act = switch (word(2)) {
            case "keys" ->
                created.isEmpty()
                        ? Act.of(isRemoval() ? "key.revoked" : "key." + done(), name)
                        : Act.of("key.created", created);
            case "cluster" -> name.equals("nodes") ? Act.of(ofNode(), word(4)) : Act.of("cluster.changed", name);
            case "checkouts" -> Act.of("checkout.redriven", name);
            case "backup" -> Act.of(name.isEmpty() ? "backup.started" : "backup.finished", "");
            case "restore" -> Act.of("restore.advanced", isRemoval() ? "finish" : name);
            default -> Act.of(word(2).replaceFirst("s$", "") + '.' + done(), name);
        };
        return act.by(Requesters.of(exchange)).askedAs(AuditedRequest.of(exchange));
    }

    private String ofNode() {
        return switch (word(5)) {
            case "drain" -> isRemoval() ? "node.activated" : "node.drained";
            case "start-without" -> "node.left_out";
            default -> "node.removed";
        };
    }

    /** A path's last word, such as {@code pause}, says what is done. */
    private String done() {
        String verb = word(4);
        if (verb.isEmpty()) {
            return isRemoval() ? "removed" : "changed";
        }
        return verb.replaceFirst("e?$", "ed");
    }

    private String word(int number) {
        return number < exchange.target().segmentCount() ? exchange.target().segment(number) : "";
    }

    private boolean isRemoval() {
        return exchange.request().method().equals("DELETE");
    }

    /** For a request that commits nothing itself, and goes on once its record is safe. */
    public void record(UnfiledActs unfiled, Runnable then) {
        recordBefore(unfiled, Runnable::run, then);
    }

    /**
     * For a request that commits no record itself. That is on this node's disk before it acts.
     *
     * @param action runs what it is given once it has acted
     */
    public void recordBefore(UnfiledActs unfiled, Consumer<Runnable> action, Runnable then) {
        Act act = act("");
        if (act == null) {
            action.accept(then);
        } else {
            Dated dated = datedAnew(act);
            unfiled.save(exchange.reactor(), dated, () -> exchange.run(() -> action.accept(() -> file(dated, then))));
        }
    }

    /** The directory keeps it while the ledger is down, and this node while the directory is down too. */
    static void keep(Reactor reactor, String id, String value, Runnable then) {
        keep(reactor, new DirectoryCommand.Configure(reactor.loop().random().nextLong(), id, value), then);
    }

    private static void keep(Reactor reactor, DirectoryCommand.Configure setting, Runnable then) {
        reactor.router().write(Shard.DIRECTORY_ID, setting, answer -> {
            if (answer instanceof Answer.Ok) {
                then.run();
            } else {
                reactor.loop().schedule(FILING_MS, () -> keep(reactor, setting, then));
            }
        });
    }

    private Dated datedAnew(Act act) {
        return dated(SettingActs.nameFor(exchange.reactor().loop().random().nextLong()), act);
    }

    Dated dated(String id, Act act) {
        return SettingActs.dated(
                id, act, exchange.placement(), exchange.reactor().loop().wallMs());
    }

    /** It files the earlier ones first, and goes on after half a second at most. Acts with one id are filed once. */
    void file(Dated act, Runnable then) {
        ArrayDeque<Runnable> waiting = new ArrayDeque<>(List.of(then));
        Runnable once = () -> {
            if (!waiting.isEmpty()) {
                exchange.run(waiting.remove());
            }
        };
        exchange.reactor().loop().schedule(FILING_MS, once);
        Placement placement = exchange.placement();
        Stream<Dated> earlier = SettingActs.waitingIn(placement).stream().filter(each -> each.atMs() < act.atMs());
        for (Encodable command :
                SettingActs.filing(Stream.concat(earlier, Stream.of(act)).toList(), placement)) {
            exchange.reactor().router().write(SettingActs.homeShard(placement), command, _ -> once.run());
        }
    }
}
