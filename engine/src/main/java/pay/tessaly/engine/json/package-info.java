/** JSON: a reader and a writer for requests and answers, and the server's one set-up of Jackson for the rest. */
package pay.tessaly.engine.json;
