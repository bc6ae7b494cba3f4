# A shard that writes each byte once
