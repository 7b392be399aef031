// For a diagnosis only: with LD_PRELOAD, nothing is ever synced.
int fsync(int file) { return 0; }
int fdatasync(int file) { return 0; }
int sync_file_range(int file, long from, long bytes, unsigned flags) { return 0; }
