/** The finance team's calls. */
package pay.tessaly.api.finance;
