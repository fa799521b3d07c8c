/** The real machine under a node: Netty loops, sockets and files. */
package pay.tessaly.cluster.io;
