package pay.tessaly.cluster.replica;

import java.util.Map;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.SettingFamily;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;

/** The setting by which a shard that has lost commits tells all others. Its value is a time before all that was lost. */
final class RollbackNotice {
    private static final SettingFamily<Long> NOTICES = SettingFamily.ofNumbers("rollback/");
    private static final long WRITE_EVERY_MS = 1000;

    private final Reactor reactor;
    private final Rollbacks.SettingCommand setting;
    private final String shard;
    private long nextWriteMs = Long.MIN_VALUE;
    private Map<String, Long> posted = Map.of();

    RollbackNotice(Reactor reactor, int shard, Rollbacks.SettingCommand setting) {
        this.setting = setting;
        this.reactor = reactor;
        this.shard = Integer.toString(shard);
    }

    void tick() {
        posted = NOTICES.allIn(reactor.view().newest());
    }

    boolean isAnyPosted() {
        return !posted.isEmpty();
    }

    /** The earliest that any shard has posted, or 0. */
    long lostSinceMs() {
        return posted.values().stream().mapToLong(Long::longValue).min().orElse(0);
    }

    /** For the shard's leader. */
    void keep(boolean isBroken, long lostSinceMs) {
        long nowMs = reactor.loop().nowMs();
        if (isBroken != posted.containsKey(shard) && nowMs >= nextWriteMs) {
            nextWriteMs = nowMs + WRITE_EVERY_MS;
            Setting<Long> own = NOTICES.at(shard);
            var change =
                    setting.of(reactor.loop().random().nextLong(), own.name(), isBroken ? own.textOf(lostSinceMs) : "");
            reactor.router().write(Shard.DIRECTORY_ID, change, _ -> {});
        }
    }
}
