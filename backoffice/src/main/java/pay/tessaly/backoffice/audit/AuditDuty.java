package pay.tessaly.backoffice.audit;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.money.part.AuditLog;
import pay.tessaly.money.part.AuditLog.Dated;

/** Reads a shard's audit log. On the home ledger shard it also files the {@link SettingActs}, and then removes them. */
public final class AuditDuty implements Duty {
    private static final long EVERY_MS = 2000;
    private static final int REMOVALS_AT_A_TIME = 50;

    private final Reactor reactor;
    private final int shard;
    private final Leader leader;
    private final AuditLog log;
    private long nextMs = Long.MIN_VALUE;

    public AuditDuty(Reactor reactor, int shard, Leader leader, AuditLog log) {
        this.reactor = reactor;
        this.shard = shard;
        this.leader = leader;
        this.log = log;
    }

    @Override
    public Decision admit(Decoder command) {
        AuditLog.actsIn(command);
        return Decision.COMMIT;
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        reply.accept(Answer.ok(log.read(AuditLog.Query.read(query))::writeReply));
    }

    @Override
    public void tick() {
        if (reactor.loop().nowMs() < nextMs) {
            return;
        }
        nextMs = reactor.loop().nowMs() + EVERY_MS;
        Placement placement = reactor.view().newest();
        if (SettingActs.homeShard(placement) == shard) {
            List<Dated> waiting = SettingActs.waitingIn(placement);
            waiting.stream()
                    .map(Dated::id)
                    .filter(log::hasFiled)
                    .limit(REMOVALS_AT_A_TIME)
                    .forEach(this::remove);
            SettingActs.filing(
                            waiting.stream()
                                    .filter(each -> !log.hasFiled(each.id()))
                                    .toList(),
                            placement)
                    .forEach(leader::propose);
        }
    }

    private void remove(String setting) {
        var removal = new DirectoryCommand.Configure(reactor.loop().random().nextLong(), setting, "");
        leader.gate().whenArchived(() -> reactor.router().write(Shard.DIRECTORY_ID, removal, _ -> {}));
    }

    @Override
    public void end() {}
}
