/** The server's one set-up of Jackson. */
package pay.tessaly.engine.json;
