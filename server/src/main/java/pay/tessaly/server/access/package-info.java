/** Who may call what: keys, their scopes, and the secrets that can change while the cluster runs. */
package pay.tessaly.server.access;
