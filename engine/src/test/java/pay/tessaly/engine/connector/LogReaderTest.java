package pay.tessaly.engine.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.statemachine.Leader;

class LogReaderTest {
    @Test
    void aWindowIsLoggedAlthoughItsLookUpMeetsAnEvictedRecord() {
        List<Object> proposed = new ArrayList<>();
        Leader leader = stub(Leader.class, (_, method, arguments) -> {
            switch (method.getName()) {
                case "propose" -> proposed.add(arguments[0]);
                case "ifLeading" -> ((Runnable) arguments[0]).run();
                default -> {}
            }
            return null;
        });
        var log = new TransactionLog(stub(ShardHistory.class, (_, _, _) -> {
            throw new Evicted(0, (_, _) -> {});
        }));
        List<Transaction> found = List.of(new Transaction("txn_1", 5, List.of()));
        var pages = new PageReads(leader, () -> 0, (_, _, _, _, then, _) -> then.accept(new Connector.Page(found, "")));

        new LogReader(0, leader, log, pages, () -> {}).read(0, 10);

        assertThat(proposed).containsExactly(new LogMessage.Append("", 0, 0, 10, found));
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
