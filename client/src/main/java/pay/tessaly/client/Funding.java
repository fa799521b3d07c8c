package pay.tessaly.client;

/** What a source such as a coupon or a gift card pays of a leg, or gets back of a refund. */
public record Funding(String source, long amount) {}
