package pay.tessaly.api.payments;

import java.util.function.Consumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.saga.Transfer;

/** How the request for a checkout, a refund or a payout is saved. Each method is like {@link Exchange#write}. */
interface PaymentWrites {
    /** Gives a transfer what it needs only if it is new, and which would go stale during a search. */
    interface Completion {
        void complete(Consumer<Transfer> then);
    }

    /** For every cluster but one that is being restored from a backup. */
    PaymentWrites DIRECT = new PaymentWrites() {
        @Override
        public void write(Exchange exchange, Shard shard, CheckoutCommand.Submit submit, Consumer<Decoder> then) {
            exchange.write(shard, submit, then);
        }

        @Override
        public void write(
                Exchange exchange, Shard shard, Transfer transfer, Completion completion, Consumer<Decoder> then) {
            completion.complete(whole -> exchange.write(shard, whole, then));
        }

        @Override
        public void write(Exchange exchange, Shard shard, CheckoutCommand.RefundAll all, Consumer<Decoder> then) {
            exchange.write(shard, all, then);
        }
    };

    void write(Exchange exchange, Shard shard, CheckoutCommand.Submit submit, Consumer<Decoder> then);

    void write(Exchange exchange, Shard shard, Transfer transfer, Completion completion, Consumer<Decoder> then);

    void write(Exchange exchange, Shard shard, CheckoutCommand.RefundAll all, Consumer<Decoder> then);
}
