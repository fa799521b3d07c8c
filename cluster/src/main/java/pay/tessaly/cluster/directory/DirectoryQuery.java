package pay.tessaly.cluster.directory;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.ReplicaStatus;

/** What can be asked of the directory's leader. */
public sealed interface DirectoryQuery extends Encodable {
    /**
     * Answered with a {@link HeartbeatAnswer} and then the placement's version.
     *
     * @param leadersDigest of the last list of leaders that the node was sent, or 0
     * @param mayJoin false once the node has been a member in this run of its process
     * @param sightings those that the node has just made. Since V0_6
     */
    record Heartbeat(
            Member member,
            boolean leaving,
            long leadersDigest,
            List<ReplicaStatus> replicas,
            Build build,
            HealthReport health,
            boolean mayJoin,
            List<Sighting> sightings)
            implements DirectoryQuery {}

    /** Answered with a {@link ClusterStatus}. */
    record Status() implements DirectoryQuery {}

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Heartbeat(
                    Member member,
                    boolean leaving,
                    long leadersDigest,
                    List<ReplicaStatus> replicas,
                    Build build,
                    HealthReport health,
                    boolean mayJoin,
                    List<Sighting> sightings) -> {
                member.write(out.number(0));
                build.write(out.flag(leaving).number(leadersDigest).list(replicas, ReplicaStatus::write));
                health.write(out);
                out.flag(mayJoin);
                if (!sightings.isEmpty()) {
                    out.list(sightings, Sighting::write);
                }
            }
            case Status() -> out.number(1);
        }
    }

    static DirectoryQuery read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 ->
                new Heartbeat(
                        Member.read(in),
                        in.flag(),
                        in.number(),
                        in.list(ReplicaStatus::read),
                        Build.read(in),
                        HealthReport.read(in),
                        in.flag(),
                        in.remaining() > 0 ? in.list(Sighting::read) : List.of());
            case 1 -> new Status();
            default -> throw MalformedException.unknown("directory query", tag);
        };
    }
}
