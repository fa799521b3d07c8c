package pay.tessaly.api;

import java.util.concurrent.Executor;
import pay.tessaly.backoffice.audit.SettingActs;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.money.part.AuditLog.Dated;

/**
 * Keeps an audit record in the node's folder until the directory has it. It is for an act that commits no record itself, which
 * would be lost if the node stopped while the directory and the ledger were down.
 */
public final class UnfiledActs {
    private static final String FOLDER = "acts";

    private final Disk disk;
    private final Executor worker;

    /** Goes on with the records that the last run left. */
    public UnfiledActs(Node node) {
        disk = node.disk();
        worker = node.newWorker();
        Reactor reactor = node.reactors().getFirst();
        for (String name : disk.list(FOLDER)) {
            String file = FOLDER + '/' + name;
            Decoder saved = Format.ACT.read(disk, file);
            if (saved != null && node.view().hasPlacement()) {
                String id = saved.text();
                String value = saved.text();
                reactor.loop().execute(() -> handOn(reactor, file, id, value));
            }
        }
    }

    /** Calls back on the same reactor, once the record is durable. */
    void save(Reactor reactor, Dated act, Runnable then) {
        String file = FOLDER + '/' + act.id().replace('/', '-');
        String value = SettingActs.valueOf(act);
        worker.execute(() -> {
            Format.ACT.write(disk, file, new Encoder().text(act.id()).text(value));
            reactor.loop().execute(() -> {
                handOn(reactor, file, act.id(), value);
                then.run();
            });
        });
    }

    private void handOn(Reactor reactor, String file, String id, String value) {
        AdminActs.keep(reactor, id, value, () -> worker.execute(() -> disk.delete(file)));
    }
}
