/** What the console can do to the cluster of {@code tpay up}: send traffic, upset the gateway and kill nodes. */
package pay.tessaly.cli.sandbox;
