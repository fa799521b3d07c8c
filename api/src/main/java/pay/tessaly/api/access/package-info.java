/** The calls that manage keys and secrets. */
package pay.tessaly.api.access;
