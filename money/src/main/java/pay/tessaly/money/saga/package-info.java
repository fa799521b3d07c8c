/** What every saga has in common: steps at the gateway, their outcomes, and effects as data. */
package pay.tessaly.money.saga;
