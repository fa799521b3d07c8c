/** Secrets that the cluster stores or signs with. */
package pay.tessaly.engine.secret;
