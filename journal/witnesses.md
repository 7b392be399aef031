# Witnesses
