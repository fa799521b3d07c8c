/** What an application implements to run on the cluster, and what it is given. */
package pay.tessaly.cluster.statemachine;
