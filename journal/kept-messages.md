# Keeping a message until it has arrived
