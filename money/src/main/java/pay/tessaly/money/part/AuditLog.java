package pay.tessaly.money.part;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.TimeSeries;
import pay.tessaly.money.saga.Verdict;

/**
 * The {@link Act}s of one shard's commands, each appended by the command itself. Its own command files one that the directory
 * committed, which has no history to keep it in.
 */
public final class AuditLog implements Part {
    /** For one page, which is read on the shard's reactor in one go. */
    private static final int MAX_READ = 1000;

    /** @param end is past the record's start, and not past its end. Reading goes on from there */
    public record Line(long end, long atMs, Act act) {
        private static Line of(TimeSeries.Point point) {
            return new Line(
                    point.record().position() + 1,
                    point.atMs(),
                    Act.read(point.record().value()));
        }
    }

    /**
     * @param after a line's end, or 0
     * @param key like {@code actor}, it may be empty for any
     */
    public record Query(long after, long fromMs, long toMs, String key, String actor, int limit) implements Encodable {
        private boolean wants(Requester asker) {
            return (key.isEmpty() || key.equals(asker.key())) && (actor.isEmpty() || actor.equals(asker.actor()));
        }

        @Override
        public void write(Encoder out) {
            out.number(after).number(fromMs).number(toMs).text(key).text(actor).number(limit);
        }

        public static Query read(Decoder in) {
            return new Query(in.number(), in.number(), in.number(), in.text(), in.text(), in.count());
        }
    }

    /**
     * @param end how far it has looked
     * @param unreadFromMs no line after that is earlier. It is {@code Long.MAX_VALUE} if the period has none
     */
    public record Page(List<Line> lines, long end, long unreadFromMs) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.list(lines, (line, to) -> line.act.write(to.number(line.end).number(line.atMs)))
                    .number(end)
                    .number(unreadFromMs);
        }

        public static Page read(Decoder in) {
            return new Page(
                    in.list(from -> new Line(from.number(), from.number(), Act.read(from))), in.number(), in.number());
        }
    }

    /** An act that was done elsewhere, and is filed here later. */
    public record Dated(String id, Act act, long atMs) {
        /** Release 0.5 noted no time. */
        public static final long UNKNOWN = 0;

        public static Dated read(String id, Decoder in) {
            return new Dated(id, Act.read(in), in.remaining() == 0 ? UNKNOWN : in.number());
        }
    }

    private final ShardHistory history;
    private final TimeSeries acts;
    private boolean makesEvents;

    public AuditLog(ShardHistory history) {
        this.history = history;
        acts = new TimeSeries(history, Stored.ACT, "!act:");
    }

    void add(Act act, long nowMs) {
        acts.append(nowMs, out -> {
            act.write(out);
            if (makesEvents) {
                out.flag(true);
            }
        });
    }

    /** Only the records from V0_7 on are, so that an upgrade adds nothing to the part of the event feed that readers have passed. */
    public static boolean isEvent(Decoder record) {
        TimeSeries.timeIn(record);
        Act.read(record);
        return record.remaining() > 0;
    }

    @Override
    public void upgrade(FeatureLevel level) {
        makesEvents = level.atLeast(FeatureLevel.V0_7);
    }

    /** @param id the same for each copy of the command */
    public static Encodable file(String id, Act act) {
        return PartTag.AUDIT.address(out -> act.write(out.text(id)));
    }

    /** Files them in this order, each at its own time. Since V0_6. */
    public static Encodable fileAll(List<Dated> all) {
        return PartTag.AUDIT.address(out -> all.forEach(each -> {
            each.act.write(out.text(each.id));
            out.number(each.atMs);
        }));
    }

    /** Those of either command. */
    public static List<Dated> actsIn(Decoder command) {
        List<Dated> all = new ArrayList<>();
        do {
            all.add(Dated.read(command.text(), command));
        } while (command.remaining() > 0);
        return all;
    }

    public boolean hasFiled(String id) {
        return history.find(keyOfFiled(id)) != null;
    }

    private static String keyOfFiled(String id) {
        return "!filed:" + id;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        for (Dated each : actsIn(command)) {
            if (!hasFiled(each.id)) {
                history.append(Stored.FILED, keyOfFiled(each.id), out -> out.number(acts.size()));
                add(each.act, each.atMs == Dated.UNKNOWN ? nowMs : Math.min(each.atMs, nowMs));
            }
        }
        return Verdict.OK;
    }

    public Reply read(Query query) {
        long number = acts.firstFrom(query.fromMs);
        if (query.after != 0) {
            long position = query.after - 1;
            if (position <= 0
                    || position >= history.end()
                    || !history.scan(position, _ -> false)
                    || history.read(position).kind() != Stored.ACT) {
                return Verdict.BAD_CURSOR;
            }
            number =
                    Math.max(number, TimeSeries.Point.of(history.read(position)).number() + 1);
        }
        List<Line> lines = new ArrayList<>();
        long end = query.after;
        for (int left = MAX_READ; number < acts.size(); number++, left--) {
            Line line = Line.of(acts.get(number));
            if (line.atMs >= query.toMs) {
                break;
            }
            if (left == 0 || lines.size() == query.limit) {
                return Reply.of(new Page(lines, end, line.atMs));
            }
            end = line.end;
            if (query.wants(line.act.requester())) {
                lines.add(line);
            }
        }
        return Reply.of(new Page(lines, end, Long.MAX_VALUE));
    }

    @Override
    public PartTag tag() {
        return PartTag.AUDIT;
    }

    @Override
    public Splitting splitting() {
        return Splitting.STAYS_WITH_PARENT;
    }

    @Override
    public void write(Encoder out) {
        acts.write(out);
    }

    @Override
    public void load(Decoder section) {
        acts.load(section);
    }
}
