# One copy of a booking

A booking's details were stored four times: in the booking, in its sale's receipt, and in the history of both the hold and the
sale. Merges rewrote the first two at every level. Now the history has the only copy, and the rest point at it.
