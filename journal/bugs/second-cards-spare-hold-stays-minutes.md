# A second card's spare hold stayed for minutes (fixed)

A model-run test on real processes found it in 0.7.0. Both cards of an order failed over. The second one's spare hold was voided after
135 s, and not within the minute.

`SpareHolds` learns of an attempt's gateways when it reads the checkout, and read it only when a search was due. The first card's
searches had grown minutes apart. A watched checkout that may still get another card is now read every ten seconds, which costs no
request to a gateway.

`SecondCardTest.itsSpareHoldIsVoidedWithoutWaitingForTheFirstCardsNextSearch` shows it.
