/** Answers for a shard's audit log, and brings it the changes of the cluster's settings. */
package pay.tessaly.backoffice.audit;
