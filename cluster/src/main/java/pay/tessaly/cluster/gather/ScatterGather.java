package pay.tessaly.cluster.gather;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Spreads a question down a tree of nodes and merges the answers on the way back, so that no node talks to more than
 * {@link #BRANCHES} others. Nothing is sent unless someone asks. It lives on the first reactor.
 */
public final class ScatterGather {
    static final int BRANCHES = 16;

    /** Each level of the tree waits this much longer than the one below it. */
    static final long LEVEL_WAIT_MS = 400;

    private static final long LOOK_AGAIN_MS = 100;

    private static final int MAX_AWAITED_BRANCHES = 4096;

    /** @param answered the nodes that took part. A node that is down also hides those below it, but only once */
    public record Result<T>(T answer, List<String> answered) {}

    private final Reactor reactor;
    private final String self;
    private final Map<String, Topic<?>> topics = new ConcurrentHashMap<>();
    private final Map<Long, Consumer<Decoder>> awaited = new HashMap<>();
    private final Set<String> answeredLast = new HashSet<>();

    public ScatterGather(Reactor reactor, String self) {
        this.reactor = reactor;
        this.self = self;
    }

    public void offer(Topic<?> topic) {
        topics.put(topic.name(), topic);
    }

    /** Answers exactly once, with whatever has come in time. */
    public <T extends Encodable> void ask(Topic<T> topic, Encodable question, Consumer<Result<T>> then) {
        List<String> all =
                reactor.view().newest().members().stream().map(Member::name).toList();
        ask(topic, question, all, then);
    }

    /** Asks only these nodes, and this one. */
    public <T extends Encodable> void ask(
            Topic<T> topic, Encodable question, List<String> nodes, Consumer<Result<T>> then) {
        // Those who didn't answer go last, which makes them leaves.
        List<String> others = nodes.stream()
                .filter(name -> !name.equals(self))
                .sorted(Comparator.comparing(name -> !answeredLast.contains(name)))
                .toList();
        new Round<>(topic, question.toBytes(), result -> {
                    others.forEach(answeredLast::remove);
                    answeredLast.addAll(result.answered);
                    then.accept(result);
                })
                .start(others);
    }

    public void receive(String from, Decoder message) {
        boolean isQuestion = message.flag();
        long id = message.number();
        if (isQuestion) {
            Topic<?> topic = topics.get(message.text());
            if (topic != null && awaited.size() < MAX_AWAITED_BRANCHES) {
                answer(topic, from, id, message);
            }
        } else if (awaited.containsKey(id)) {
            awaited.remove(id).accept(message);
        }
    }

    private <T extends Encodable> void answer(Topic<T> topic, String to, long id, Decoder message) {
        new Round<>(
                        topic,
                        message.bytes(),
                        result -> send(
                                to,
                                out -> result.answer.write(
                                        names(result.answered, out.flag(false).number(id)))))
                .start(message.list(Decoder::text));
    }

    private void send(String address, Encodable message) {
        reactor.messageBatcher().send(address, Message.Type.SCATTER_GATHER, 0, message);
    }

    private static Encoder names(List<String> names, Encoder out) {
        return out.list(names, (name, to) -> to.text(name));
    }

    private static int levelsFor(int nodesBelow) {
        return nodesBelow == 0 ? 1 : 1 + levelsFor(Math.ceilDiv(nodesBelow, BRANCHES) - 1);
    }

    /** One node's work on one question. */
    private final class Round<T extends Encodable> {
        private final Topic<T> topic;
        private final byte[] question;
        private final Consumer<Result<T>> then;
        private final List<String> answered = new ArrayList<>(List.of(self));

        /** The address of each branch's head, by its id, until it has answered. */
        private final Map<Long, String> branches = new HashMap<>();

        private T sum;
        private int missing = 1;
        private boolean over;

        Round(Topic<T> topic, byte[] question, Consumer<Result<T>> then) {
            this.topic = topic;
            this.question = question;
            this.then = then;
            sum = topic.nothing();
        }

        void start(List<String> below) {
            for (int branch = 0; branch < Math.min(BRANCHES, below.size()); branch++) {
                delegate(IntStream.iterate(branch, i -> i < below.size(), i -> i + BRANCHES)
                        .mapToObj(below::get)
                        .toList());
            }
            for (Topic.Part<T> part : topic.parts(new Decoder(question))) {
                missing++;
                part.fetch(piece -> add(piece, List.of()));
            }
            reactor.loop().schedule(LEVEL_WAIT_MS * levelsFor(below.size()), () -> finishWithin(topic.slowPartMs()));
            add(topic.nothing(), List.of());
        }

        private void delegate(List<String> branch) {
            Member head = reactor.view().newest().member(branch.getFirst());
            if (head == null) {
                return;
            }
            long id = reactor.loop().random().nextLong(Long.MAX_VALUE);
            missing++;
            branches.put(id, head.address());
            awaited.put(id, message -> {
                branches.remove(id);
                List<String> nodes = message.list(Decoder::text);
                add(topic.read(message), nodes);
            });
            send(
                    head.address(),
                    out -> names(
                            branch.subList(1, branch.size()),
                            out.flag(true).number(id).text(topic.name()).bytes(question)));
        }

        private void add(T piece, List<String> nodes) {
            if (!over) {
                sum = topic.merge(sum, piece, new Decoder(question));
                answered.addAll(nodes);
                missing--;
                if (missing == 0) {
                    finish();
                }
            }
        }

        private void finishWithin(long leftMs) {
            long nowMs = reactor.loop().nowMs();
            long silent = branches.values().stream()
                    .filter(address -> reactor.view().contacts().isSilent(address, nowMs))
                    .count();
            if (!over && leftMs > 0 && missing > silent) {
                reactor.loop().schedule(LOOK_AGAIN_MS, () -> finishWithin(leftMs - LOOK_AGAIN_MS));
            } else {
                finish();
            }
        }

        private void finish() {
            if (!over) {
                over = true;
                branches.keySet().forEach(awaited::remove);
                then.accept(new Result<>(sum, answered));
            }
        }
    }
}
