/** The API's description of itself. */
package pay.tessaly.api.openapi;
