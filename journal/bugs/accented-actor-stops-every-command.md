# accented-actor-stops-every-command

**Found by** a model-run test of 0.5.0.

**How it showed.** With `TPAY_ACTOR='Zoë Müller'`, even reads exited 2.

**Cause.** The JDK's client sends only ASCII in headers, so `Connection` refused the name.

**Fix.** The client encodes such a name as RFC 8187 does, and the node decodes it.

**Cost.** A node of 0.5 stores the encoded form.

**Test.** `CartsIT.financesActsAndChangesOfSettingsAreListed`.
