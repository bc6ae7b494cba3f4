# The old bugs' scripts

The model testers of earlier releases left 149 scripts, each of which stages one find on real processes. All ran once at `0c0d2cb5`, on two cores each. **146 show no bug.**

| script | outcome |
|---|---|
| RE2 | It fails. That is [L3](../../docs/limitations.md#routes-that-stop) on five machines, which wait by design. |
| [ST7](../bugs/st7-a-failover-behind-a-proxy-was-late.md) | Its URL is refused since TB2. Its restaged form was not run again. |
| [XA6](../bugs/xa6-rows-that-vanish-from-postgresql.md) | It cannot stage its fault. Restaged, it shows no bug. |

`make run` sold a seat on a later commit of the same day.
