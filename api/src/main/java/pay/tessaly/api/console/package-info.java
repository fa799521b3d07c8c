/** The web console's files, and the calls that show what the cluster is doing right now. */
package pay.tessaly.api.console;
