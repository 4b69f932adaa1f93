# When the oracle excuses a covered payment's rejection

In a gentle run, the oracle forbids rejecting a payment that its wallet covered on arrival. At `9395ee93`, `tollgate-sim 1115 --groups --bounds` broke that rule.

A second reader (a model) traced it. Payment 3:581 was covered with the pending 51 of 5:579, which had spent the pending 10 of 6:577. Wallet 5's ceiling was then lowered, so 6:577 was withdrawn there and 5:579 was reverted. No other payment of wallet 3 was under way. The product was right.

The oracle had exempted every payer that has had a ceiling, and nobody else. It now remembers the pending value that it counted. It excuses a rejection only if the payment is short without the part of it that is still not credited, and that rests on a wallet which has had a ceiling. So payers with ceilings are now judged too.
