/** Finds checkouts by shopper or by operation, and the refunds of a checkout. */
package pay.tessaly.backoffice.search;
