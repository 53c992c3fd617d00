# Drivers and layouts of the peers

The [first comparison](first-comparison.md) measured our drivers and not the stores.
