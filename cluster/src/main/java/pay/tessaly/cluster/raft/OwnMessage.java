package pay.tessaly.cluster.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.RaftMessage;

/** A message between replicas that the library knows nothing of. */
interface OwnMessage extends RaftMessage {
    RaftEndpoint from();

    int term();

    @Override
    default Object getGroupId() {
        return RaftCodec.GROUP;
    }

    @Override
    default RaftEndpoint getSender() {
        return from();
    }

    @Override
    default int getTerm() {
        return term();
    }
}
