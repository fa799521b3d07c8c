package pay.tessaly.cluster.archive.control;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.gather.Topic;

/** What the nodes say of a store, each for itself. */
record NodeReports(List<Report> all) implements Encodable {
    /**
     * @param setting the archive's, as the node follows it
     * @param problem why it can't use the store, or empty
     */
    record Report(String node, String setting, String problem, long lagMs, List<Uplink.Progress> shards) {}

    /** A question that each node answers with one report. */
    interface Question extends Topic<NodeReports> {
        @Override
        default NodeReports nothing() {
            return new NodeReports(new ArrayList<>());
        }

        @Override
        default NodeReports merge(NodeReports sum, NodeReports other, Decoder question) {
            sum.all.addAll(other.all);
            return sum;
        }

        @Override
        default NodeReports read(Decoder answer) {
            return new NodeReports(answer.list(in ->
                    new Report(in.text(), in.text(), in.text(), in.number(), in.list(NodeReports::readProgress))));
        }
    }

    static NodeReports of(Report report) {
        return new NodeReports(List.of(report));
    }

    @Override
    public void write(Encoder out) {
        out.list(
                all,
                (report, to) -> to.text(report.node)
                        .text(report.setting)
                        .text(report.problem)
                        .number(report.lagMs)
                        .list(report.shards, NodeReports::writeProgress));
    }

    private static void writeProgress(Uplink.Progress progress, Encoder out) {
        out.number(progress.shard())
                .flag(progress.hasBase())
                .flag(progress.isSettled())
                .number(progress.lagMs())
                .number(progress.historyLeft())
                .number(progress.evicted());
    }

    private static Uplink.Progress readProgress(Decoder in) {
        return new Uplink.Progress(in.count(), in.flag(), in.flag(), in.number(), in.number(), in.number());
    }
}
