# K262. Many holds that a leap had put off reset a consumer

**Found by** a reading of the design.

**Showed.** With over 256 of them on a route, each position stood for a reset until they had ended.

**Cause.** A position had the time of the last look, and listed each hold that was due by then and had not expired.

**Fix.** It now has the due time of the last expiry that was told. Holds that are put off alike expire in order, so the list is as a rule empty.

**Still open.** A later, shorter hold that expires before 256 of them has the same effect as before. A list of spans of time would shorten that too, but a new consumer does not know those until its listing ends. A new consumer's changes also wait for its listing, as they must if a booking's states are to come in order.

**Cost.** None.

**Test.** `gateway.TestManyLapsesThatArePutOffResetNoConsumer`. `gateway.TestALapseThatOvertakesManyResetsNoConsumer` is expected to fail.
