package pay.tessaly.cli.bench;

/**
 * One node that is slow for a part of a run.
 *
 * @param node its index
 * @param untilS infinite if it stays slow through the audit
 * @param avoided whether clients never call it
 */
record SlowNode(int node, Slowdown slowdown, double fromS, double untilS, boolean avoided) {}
