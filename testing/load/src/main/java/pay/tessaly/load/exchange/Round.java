package pay.tessaly.load.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.plan.Part;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** One exchange of records between all parts. Each is a line of JSON, and each part's last line says how its source ended. */
final class Round<T> {
    /** With one more record, it still fits in a request's body. */
    private static final int SEND_AT_BYTES = 40 << 10;

    /** No JSON starts with it. The rest of its line is the part, a space, and why its source failed, if it did. */
    private static final char END = '.';

    private static final int MAX_FAILURE_CHARS = 1000;

    private final Mail mail;
    private final Part self;
    private final int number;
    private final ObjectWriter writer;
    private final ObjectReader reader;
    private final Consumer<T> sink;
    private final List<ByteArrayOutputStream> unsent;
    private @Nullable RuntimeException ownBug;

    Round(Mail mail, Part self, int number, Class<T> type, Consumer<T> sink) {
        this.mail = mail;
        this.self = self;
        this.number = number;
        this.sink = sink;
        writer = JsonMapper.shared().writerFor(type);
        reader = JsonMapper.shared().readerFor(type);
        unsent = Stream.generate(ByteArrayOutputStream::new).limit(self.count()).toList();
    }

    void run(Peers.Source<T> source) throws IOException, InterruptedException {
        // Mailboxes are small, so a part that only sent could wait for ever on another that did the same.
        FutureTask<String> receiving = new FutureTask<>(this::receive);
        Thread.ofPlatform().name("exchange").daemon().start(receiving);
        try {
            String failure = emit(source);
            for (int part = 0; part < self.count(); part++) {
                if (part != self.index()) {
                    append(part, ("" + END + self.index() + ' ' + failure).getBytes(UTF_8), 0);
                }
            }
            String ofOthers = receiving.get();
            if (ownBug != null) {
                throw ownBug;
            }
            if (!(failure + ofOthers).isEmpty()) {
                throw new IOException(failure.isEmpty() ? ofOthers : failure);
            }
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        } finally {
            receiving.cancel(true);
        }
    }

    private String emit(Peers.Source<T> source) throws InterruptedException {
        try {
            source.emit(this::send);
            return "";
        } catch (IOException | RuntimeException e) {
            // The other parts are told of a bug too, or they would wait for this one's last line.
            ownBug = e instanceof RuntimeException bug ? bug : null;
            String why = ("part " + self.index() + ": " + e.getMessage()).replace('\n', ' ');
            return why.substring(0, Math.min(why.length(), MAX_FAILURE_CHARS));
        }
    }

    private void send(int part, T record) throws IOException, InterruptedException {
        if (part == self.index()) {
            sink.accept(record);
        } else {
            append(part, writer.writeValueAsBytes(record), SEND_AT_BYTES);
        }
    }

    /** The lock is held while sending, which keeps the order. */
    private void append(int part, byte[] line, int sendAtBytes) throws IOException, InterruptedException {
        ByteArrayOutputStream lines = unsent.get(part);
        synchronized (lines) {
            lines.writeBytes(line);
            lines.write('\n');
            if (lines.size() >= sendAtBytes) {
                byte[] bytes = lines.toByteArray();
                lines.reset();
                mail.send(part, number, bytes);
            }
        }
    }

    /** Returns why another part's source failed, or nothing. */
    private String receive() throws IOException, InterruptedException {
        String failure = "";
        Set<Integer> awaited =
                new TreeSet<>(IntStream.range(0, self.count()).boxed().toList());
        awaited.remove(self.index());
        while (!awaited.isEmpty()) {
            byte[] lines = mail.await(self.index(), number, "in exchange " + number + ", the parts " + awaited);
            int start = 0;
            for (int at = 0; at < lines.length; at++) {
                if (lines[at] != '\n') {
                    continue;
                }
                if (lines[start] == END) {
                    String[] last = new String(lines, start + 1, at - start - 1, UTF_8).split(" ", 2);
                    awaited.remove(Integer.valueOf(last[0]));
                    failure = failure.isEmpty() ? last[1] : failure;
                } else {
                    sink.accept(reader.readValue(lines, start, at - start));
                }
                start = at + 1;
            }
        }
        return failure;
    }
}
