# retired-gateway-keeps-spare-holds

**Found by** a model-run test on real processes.

**How it showed.** Holds that failovers had left at a silent gateway were never voided, if it was retired before it came back.

**Cause.** Their watches ended at the retirement, and nothing probed a retired gateway, so it stayed silent for good.

**Fix.** The watches and the probes go on until it answers, or is closed.

**Test.** `RetirementTest.whatAFailoverLeftIsVoided`.
