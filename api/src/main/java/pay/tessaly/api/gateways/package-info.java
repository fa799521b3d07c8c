/** The calls that add, change and retire gateways. */
package pay.tessaly.api.gateways;
