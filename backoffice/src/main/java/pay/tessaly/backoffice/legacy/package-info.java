/** Mends what releases before 0.4 booked wrongly. Only a shard that they wrote runs it, once. */
package pay.tessaly.backoffice.legacy;
