/** The calls about nodes and the cluster. */
package pay.tessaly.api.operations;
