# The standby
