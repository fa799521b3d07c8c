/** The real machine under a node: Netty loops and sockets, files, and RocksDB. */
package pay.tessaly.cluster.io;
