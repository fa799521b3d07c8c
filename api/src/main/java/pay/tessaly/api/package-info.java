/** What every call shares: routes, keys, validation, problems and views. */
package pay.tessaly.api;
