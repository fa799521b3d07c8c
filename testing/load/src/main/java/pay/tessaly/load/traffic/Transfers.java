package pay.tessaly.load.traffic;

import java.nio.charset.StandardCharsets;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.history.Transfer;
import pay.tessaly.load.plan.Ids;

/** Payouts and refunds on the wire. */
record Transfers(History history) implements Resources {
    @Override
    public Sightings sightings() {
        return history.transfers();
    }

    @Override
    public String path(int number) {
        Ids ids = history.plan().ids();
        return switch (history.transfer(number)) {
            case Transfer.Payout payout -> "/v1/sellers/" + Ids.seller(payout.seller()) + "/payouts/" + ids.of(number);
            case Transfer.Refund refund -> "/v1/checkouts/" + ids.of(refund.checkout()) + "/refunds/" + ids.of(number);
        };
    }

    @Override
    public byte[] body(int number) {
        Transfer transfer = history.transfer(number);
        String subject = switch (transfer) {
            case Transfer.Payout payout -> "\"currency\":\"" + payout.currency();
            case Transfer.Refund refund -> "\"seller\":\"" + Ids.seller(refund.seller());
        };
        return ("{" + subject + "\",\"amount\":" + transfer.amount() + "}").getBytes(StandardCharsets.ISO_8859_1);
    }

    @Override
    public boolean matches(int number, Shown shown) {
        Transfer transfer = history.transfer(number);
        Status status = shown.answer().status();
        Status success = transfer instanceof Transfer.Payout ? Status.PAID : Status.SUCCEEDED;
        return (status == Status.PENDING || status == Status.FAILED || status == success)
                && shown.amount() == transfer.amount();
    }

    @Override
    public void finished(int number, Shown shown, long nowUs) {
        if (shown.answer().status() == Status.SUCCEEDED) {
            history.showReturned(number, new Transfer.Returned(shown.fee(), shown.tax()));
        }
    }
}
