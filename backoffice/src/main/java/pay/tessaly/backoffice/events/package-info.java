/** Events, and their delivery to webhooks. */
package pay.tessaly.backoffice.events;
