package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenFilesTest {
    /** With its margin of 384, a limit of 1,024 leaves 600. */
    private static final int OF_STORAGE = 40;

    private final List<Channel> opened = new ArrayList<>();
    private final OpenFiles budget = new OpenFiles(
            1024, () -> OF_STORAGE + opened.stream().filter(Channel::isOpen).count());

    @Test
    void aDestinationLeavesAsManyAsItHolds() {
        OpenFiles.Holder silent = budget.holderFor("silent");
        assertThat(takeAll(silent)).isEqualTo(300);
        assertThat(takeAll(budget.holderFor("other"))).isEqualTo(150);
        assertThat(silent.room()).isEqualTo(-75);
        opened.forEach(Channel::close);
        assertThat(takeAll(silent)).isEqualTo(300);
    }

    @Test
    void oneLoopDoesNotKeepAnotherFromTheSameDestination() {
        takeAll(budget.holderFor("gateway"));
        assertThat(takeAll(budget.holderFor("gateway"))).isEqualTo(100);
    }

    @Test
    void storageComesFirst() {
        assertThat(new OpenFiles(1024, () -> 440).holderFor("gateway").room()).isEqualTo(100);
    }

    @Test
    void aLimitThatIsTooLowIsNamed() {
        budget.requireRoomForPeers(224);
        assertThatThrownBy(() -> budget.requireRoomForPeers(700)).hasMessageContainingAll("only 1024", "at least 1568");
    }

    @Test
    void callsBeyondASilentServersShareFailUnsentAndOthersGoOn() {
        var least = new OpenFiles(1024, () -> 1024);
        try (var fixture = new Fixture()) {
            List<HttpClient> clients = Stream.of("/", "/other")
                    .map(path -> new HttpClient(
                            fixture.clientLoop,
                            fixture.url(path),
                            null,
                            Protocol.HTTP_1_1,
                            Runnable::run,
                            Purpose.CALLS,
                            least))
                    .toList();
            var calls = IntStream.range(0, 300)
                    .mapToObj(_ -> fixture.send(clients.getFirst(), Request.get("/never", Headers.NONE), 2000))
                    .toList();

            assertThat(calls)
                    .filteredOn(call -> call.join().equals(Response.NOT_SENT))
                    .hasSizeGreaterThanOrEqualTo(300 - 64);
            assertThat(fixture.handled).hasValueLessThanOrEqualTo(64);
            assertThat(fixture.post(clients.getLast(), "/", new byte[1]).status())
                    .isEqualTo(200);
        }
    }

    private int takeAll(OpenFiles.Holder holder) {
        int before = opened.size();
        while (holder.room() > 0) {
            opened.add(new EmbeddedChannel());
            holder.hold(opened.getLast());
        }
        return opened.size() - before;
    }
}
