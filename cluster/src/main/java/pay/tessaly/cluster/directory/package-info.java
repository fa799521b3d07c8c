/** Decides who hosts what, and spreads the word. It is never on a request's path. */
package pay.tessaly.cluster.directory;
