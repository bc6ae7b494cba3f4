# The fast path round Raft is deleted
