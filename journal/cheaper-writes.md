# Cheaper writes

The ends of lists and streams are in their headers, and the cleaner's memory is used again.
