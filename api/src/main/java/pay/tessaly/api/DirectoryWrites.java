package pay.tessaly.api;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.backoffice.audit.SettingActs;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.money.part.AuditLog.Dated;
import pay.tessaly.money.saga.Act;

/**
 * One request's changes to the directory. Each has an id that is the same for every copy of the request, so a copy that
 * arrives late can't undo a later change. Each goes on once this node has it.
 *
 * @param subject for the audit log, if the path doesn't name what is changed. Null keeps the change out of that log
 * @param step tells apart the changes that one request makes to the same settings
 */
public record DirectoryWrites(Exchange exchange, @Nullable String subject, String step) {

    private static final long POLL_MS = 5;
    private static final int MAX_POLLS = 200;
    private static final int MAX_REVISIONS = 20;

    /** The seen version of an order that changes nothing, and so can undo nothing. */
    private static final long NEVER_LATE = Long.MAX_VALUE;

    public DirectoryWrites(Exchange exchange) {
        this(exchange, "");
    }

    public DirectoryWrites(Exchange exchange, @Nullable String subject) {
        this(exchange, subject, "");
    }

    public DirectoryWrites step(String name) {
        return new DirectoryWrites(exchange, subject, name);
    }

    /** For a note of the cluster's own, which isn't what the request asked for. */
    public static DirectoryWrites unaudited(Exchange exchange) {
        return new DirectoryWrites(exchange, null);
    }

    public <T> void configure(Setting<T> setting, T value, Runnable then) {
        revise(setting.name(), _ -> setting.to(value), then);
    }

    public void remove(Setting<?> setting, Runnable then) {
        revise(setting.name(), _ -> setting.removal(), then);
    }

    /**
     * Works changes out from the settings that start with a prefix, and does so again if those turn out to have changed.
     * When it goes on, the changes may be those of another copy of the request, so answer from the settings.
     *
     * @param changes may throw a refusal
     */
    public void revise(String prefix, Function<Placement, Map<String, String>> changes, Runnable then) {
        revise(RequestId.of(exchange, step.isEmpty() ? prefix : step), prefix, changes, MAX_REVISIONS, then);
    }

    private void revise(
            long id, String prefix, Function<Placement, Map<String, String>> changes, int triesLeft, Runnable then) {
        if (triesLeft == 0) {
            throw Problem.of(new Answer.Unknown());
        }
        Placement read = exchange.placement();
        Map<String, String> all = new TreeMap<>(changes.apply(read));
        boolean isInEffect = all.entrySet().stream()
                .allMatch(each -> each.getValue().isEmpty()
                        ? each.getKey().startsWith(prefix) && !read.settings().containsKey(each.getKey())
                        : each.getValue().equals(read.settings().get(each.getKey())));
        List<String> subjects =
                Stream.concat(Stream.of(prefix), all.keySet().stream()).toList();
        Dated act = isInEffect ? null : act(id);
        if (act != null) {
            all.put(act.id(), SettingActs.valueOf(act));
        }
        // The home shard would file it anyway. Doing so here too lets the caller read it in the audit log at once.
        Runnable onceSaved = act == null ? then : () -> new AdminActs(exchange).file(act, then);
        LongConsumer again =
                version -> await(version, MAX_POLLS, () -> revise(id, prefix, changes, triesLeft - 1, then));
        var order = new DirectoryCommand.Revise(id, prefix, read.settingsUnder(prefix), all);
        write(
                new DirectoryCommand.Fenced(isInEffect ? NEVER_LATE : seenVersion(), subjects, order),
                DirectoryWrites::wasOutdated,
                again,
                answer -> {
                    long version = answer.number();
                    if (answer.flag()) {
                        await(version, MAX_POLLS, onceSaved);
                    } else {
                        again.accept(version);
                    }
                });
    }

    private @Nullable Dated act(long change) {
        AdminActs acts = new AdminActs(exchange);
        Act act = subject == null ? null : acts.act(subject);
        return act == null ? null : acts.dated(settingOf(act, change), act);
    }

    /** A step of a restore makes several changes, and can be repeated. It is listed once. */
    private String settingOf(Act act, long change) {
        boolean isStep = exchange.target().segment(2).equals("restore");
        return SettingActs.nameFor(
                isStep ? exchange.placement().clusterId() ^ act.id().hashCode() : change);
    }

    public void setState(String node, Member.State state, Runnable then) {
        long id = RequestId.of(exchange, node);
        Dated act = act(id);
        Map<String, String> named = act == null ? Map.of() : Map.of(act.id(), SettingActs.valueOf(act));
        var order = new DirectoryCommand.SetState(id, node, state, named);
        write(
                new DirectoryCommand.Fenced(seenVersion(), List.of(node), order),
                answer -> !answer.text().isEmpty(),
                version -> await(version, MAX_POLLS, () -> setState(node, state, then)),
                answer -> {
                    String obstacle = answer.text();
                    if (!obstacle.isEmpty()) {
                        throw new Problem(409, "cannot_change_node", obstacle);
                    }
                    then.run();
                });
    }

    /** A request that has begun to take effect was in time, and goes on to its end. */
    private OptionalLong callersVersion() {
        return exchange.hasEffects() ? OptionalLong.empty() : SeenVersion.of(exchange);
    }

    private long seenVersion() {
        return SeenVersion.toCompare(
                exchange, callersVersion().orElse(exchange.placement().version()));
    }

    /** @param ifBehind gets the version that this node must have before it tries again */
    private void write(
            DirectoryCommand.Fenced command,
            Predicate<Decoder> changedNothing,
            LongConsumer ifBehind,
            Consumer<Decoder> then) {
        boolean isFenced = exchange.placement().featureLevel().atLeast(FeatureLevel.V0_6);
        exchange.commit(
                Shard.DIRECTORY_ID,
                isFenced ? command : command.order(),
                ok -> {
                    Decoder body = ok.body();
                    return (isFenced && body.flag()) || changedNothing.test(body);
                },
                answer -> {
                    Decoder body = Exchange.body(answer);
                    if (!isFenced || !body.flag()) {
                        then.accept(body);
                    } else if (callersVersion().isPresent()) {
                        throw SeenVersion.tooOld(exchange, callersVersion().getAsLong(), body.number());
                    } else {
                        ifBehind.accept(body.number());
                    }
                });
    }

    private static boolean wasOutdated(Decoder answer) {
        answer.number();
        return !answer.flag();
    }

    private void await(long version, int pollsLeft, Runnable then) {
        if (exchange.placement().version() >= version) {
            then.run();
        } else if (pollsLeft == 0) {
            throw Problem.of(new Answer.Unknown());
        } else {
            exchange.reactor().loop().schedule(POLL_MS, () -> exchange.run(() -> await(version, pollsLeft - 1, then)));
        }
    }
}
