/** Talks to the card gateway, and drives each call to a definite outcome. */
package pay.tessaly.engine.gateway;
