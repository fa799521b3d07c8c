# retired-twin-disables-the-live-gateway

**Found by** a model-run test of a fix, on real processes.

**How it showed.** An account was added, retired unused, and added again under another name and address. After its first sale the new name refused orders. Each sale also opens a `duplicate` break under the old name.

**Cause.** [The check for two names](wrong-account-passes-identity.md) counted retired ones. Each name's feed is also matched by itself.

**Fix.** A retired name disables no other. The breaks are **open**, as in 0.5, and no fix has been tried. The two names are known to be one only some seconds after the first row, and either may have sales of its own by then.

**Test.** `OtherAccountTest.anAccountsOnlyNameInUseStaysHealthy`. `andItsRowsAreNoBreaksUnderTheOther` is expected to fail.
