# refused-retirement-undoes-a-drain

**Found by** a model-run test of 0.5.0.

**How it showed.** A retirement that met new work put `active` back over a drain that had been confirmed meanwhile.

**Cause.** It wrote back the state that it had read at its start.

**Fix.** `Retirement` saves the state to go back to in the commit that shuts the gateway, and any other change removes
that note. The request's other fields are saved only once no work was found.

**Cost.** One more commit for a retirement.

**Test.** `TrueRefusalsTest.aRetirementThatMeetsNewWorkChangesNothing`.
