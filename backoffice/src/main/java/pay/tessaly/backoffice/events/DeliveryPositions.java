package pay.tessaly.backoffice.events;

import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** How far each webhook has got with a shard's events. Its only command replaces it all. */
public final class DeliveryPositions implements Part {
    private final Map<String, DeliveryPosition> byWebhook = new TreeMap<>();
    private FeatureLevel level = FeatureLevel.V0_2;

    DeliveryPosition of(String webhook, long start) {
        return byWebhook.getOrDefault(webhook, DeliveryPosition.at(start));
    }

    /** The command, which has the form of the section. It names its level, since the shard's may rise before it is applied. */
    Encodable replaceWith(Map<String, DeliveryPosition> reached) {
        return out -> level.writeMark(out)
                .list(reached.entrySet(), (each, to) -> each.getValue().write(level, to.text(each.getKey())));
    }

    @Override
    public PartTag tag() {
        return PartTag.WEBHOOKS;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        load(command);
        return Verdict.OK;
    }

    @Override
    public void upgrade(FeatureLevel next) {
        level = next;
    }

    @Override
    public void write(Encoder out) {
        replaceWith(byWebhook).write(out);
    }

    @Override
    public void load(Decoder section) {
        FeatureLevel written = FeatureLevel.readMark(section);
        byWebhook.clear();
        for (int left = section.count(); left > 0; left--) {
            byWebhook.put(section.text(), DeliveryPosition.read(written, section));
        }
    }

    /** The parent still delivers the events from before the split, and the child only its own. */
    @Override
    public Splitting splitting() {
        return Splitting.STAYS_WITH_PARENT;
    }
}
