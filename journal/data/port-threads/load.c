// GETs and SETs of 100 bytes on many connections. It checks that each value is its key's.
// Usage: load PORT NODES THREADS CONNECTIONS DEPTH KEYS READS SKEW SECONDS RATE PID SIGNAL TAG...
// Its threads wait awake, unless SLEEPS is set. The server then pays for waking them.
// With SKEW -1 it writes each key once. With a PID, it signals that a second after the start, and follows the slot.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { DEPTH_MAX = 256, NODES_MAX = 8, DRAWS = 1 << 21, BUCKETS = 20000, PERIODS = 400 };
typedef struct {
    int fds[NODES_MAX], at, count, done, held, keys[DEPTH_MAX];
    char writes[DEPTH_MAX], part[256];
    double since;
} Client;

int sleeps, port, nodes, threads, connections, depth, keys, victim, signal_number, tag_count, draws[DRAWS];
double reads, skew, seconds, rate, began, fault_at, worst[64], back[64];
char **tags;
long histogram[64][2][BUCKETS], periods[64][PERIODS];
_Atomic long next_key;
_Atomic int owner;
pthread_barrier_t ready;

double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
void need(int holds, const char *what) { if (!holds) fprintf(stderr, "%.100s\n", what), _exit(1); }
void digits(char *at, int n) { for (int i = 7; i--; n /= 10) at[i] = '0' + n % 10; }

int dial(int node) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    need(!connect(fd, (void *)&(struct sockaddr_in){AF_INET, htons(port + node), {htonl(INADDR_LOOPBACK)}}, 16), "cannot connect");
    return fd;
}

int render(char *out, int key, int writes) {
    char *at = stpcpy(out, writes ? "*3\r\n$3\r\nSET\r\n$13\r\n{" : "*2\r\n$3\r\nGET\r\n$13\r\n{");
    at = stpcpy(stpcpy(at, tags[key % tag_count]), "}:");
    digits(at, key), at = stpcpy(at + 7, "\r\n");
    if (!writes) return at - out;
    at = stpcpy(at, "$100\r\n"), digits(at, key), memset(at + 7, 'a' + (long)(now() * 1e6) % 26, 93);
    return stpcpy(at + 100, "\r\n") - out;
}

void transmit(Client *it) {
    char out[DEPTH_MAX * 160];
    int length = 0;
    for (int i = it->done; i < it->count; i++) length += render(out + length, it->keys[i], it->writes[i]);
    it->at = owner, it->held = 0;
    send(it->fds[it->at], out, length, MSG_NOSIGNAL);
}

int ask(Client *it, unsigned short *seed, unsigned *draw, double at) {
    for (it->count = it->done = 0; it->count < depth; it->count++) {
        int key = skew < 0 ? next_key++ : draws[++*draw % DRAWS];
        if (key >= keys) break;
        it->keys[it->count] = key, it->writes[it->count] = erand48(seed) >= reads;
    }
    it->since = at;
    if (it->count) transmit(it);
    return it->count > 0;
}

// Returns whether the last reply has come.
int take(Client *it, int node, int poll) {
    char in[DEPTH_MAX * 128 + 256], *at = in, number[7];
    memcpy(in, it->part, it->held);
    int got = read(it->fds[node], in + it->held, sizeof in - 257);
    if (got <= 0) return need(victim && !node, "closed"), epoll_ctl(poll, EPOLL_CTL_DEL, it->fds[node], 0), 0;
    if (node != it->at) return 0;
    char *end = in + it->held + got;
    for (*end = 0; at < end; it->done++) {
        int length = it->writes[it->done] ? 5 : 108;
        if (*at == '-' && victim) return transmit(it), 0;
        need(*at == (it->writes[it->done] ? '+' : '$') && (end - at < 2 || at[1] != '-'), at);
        if (end - at < length) break;
        digits(number, it->keys[it->done]);
        need(length == 5 || !memcmp(at + 6, number, 7), "another key's value");
        at += length;
    }
    memcpy(it->part, at, it->held = end - at);
    return it->done == it->count;
}

void *drive(void *number) {
    long me = (long)number, mine = (connections + threads - 1 - me) / threads, idle_count = 0, waiting = 0;
    Client *all = calloc(mine, sizeof(Client)), **idle = calloc(mine, sizeof(Client *));
    unsigned short seed[3] = {me, getpid(), 7};
    unsigned draw = nrand48(seed);
    int poll = epoll_create1(0), known = 0;
    struct epoll_event events[64];
    cpu_set_t cores;
    sched_getaffinity(0, sizeof cores, &cores);
    for (long core = 0, seen = 0, own = me % CPU_COUNT(&cores); core < CPU_SETSIZE; core++)
        if (CPU_ISSET(core, &cores) && seen++ != own) CPU_CLR(core, &cores);
    sched_setaffinity(0, sizeof cores, &cores);
    for (long i = 0; i < mine; idle[idle_count++] = all + i++)
        for (int node = 0; node < nodes; node++)
            epoll_ctl(poll, EPOLL_CTL_ADD, all[i].fds[node] = dial(node), &(struct epoll_event){EPOLLIN, {.u64 = i * NODES_MAX + node}});
    if (pthread_barrier_wait(&ready)) began = now();
    pthread_barrier_wait(&ready);
    for (double due = began, at = began, end = began + seconds; waiting || at < end && idle_count; at = now()) {
        need(at < end + 20, "no answers");
        while (idle_count && at < end && due <= at) {
            waiting += ask(idle[--idle_count], seed, &draw, at);
            // A client that has fallen behind does not catch up.
            if (rate) due = fmax(due, at - 0.002) - log(1 - erand48(seed)) * threads * depth / rate;
        }
        if (known != owner)
            for (long i = (known = owner, 0); i < mine; i++)
                if (all[i].done < all[i].count && all[i].at != owner) transmit(all + i);
        for (int n = epoll_wait(poll, events, 64, sleeps); n-- > 0;) {
            Client *it = all + events[n].data.u64 / NODES_MAX;
            if (!take(it, events[n].data.u64 % NODES_MAX, poll)) continue;
            at = now(), waiting--;
            double took = at - it->since;
            if (at > began + 0.3) histogram[me][(int)it->writes[0]][(int)fmin(took * 1e6, BUCKETS - 1)]++;
            periods[me][(int)fmin((at - began) * 20, PERIODS - 1)] += it->count;
            if (fault_at) worst[me] = fmax(worst[me], took);
            if (it->at && !back[me]) back[me] = at - fault_at;
            if (!rate && at < end) waiting += ask(it, seed, &draw, at);
            else idle[idle_count++] = it;
        }
    }
    return 0;
}

// Asks a survivor every millisecond who has the slot.
void follow(void) {
    char text[256];
    int fd = dial(1), to = 0;
    usleep(1e6 * (began + 1 - now()));
    fault_at = now(), kill(victim, signal_number);
    for (; !to; usleep(1000)) {
        need(write(fd, text, render(text, 0, 0)) > 0 && read(fd, memset(text, 0, 256), 255) > 0, "no survivor");
        to = *text == '$' ? 1 : !memcmp(text, "-MOVED", 6) ? atoi(strchr(text, ':') + 1) - port : 0;
    }
    owner = to;
}

int quantile(int writes, double share) {
    long total = 0, sum = 0;
    for (int t = 0; t < threads; t++) for (int us = 0; us < BUCKETS; us++) total += histogram[t][writes][us];
    for (int us = 0; us < BUCKETS; us++) for (int t = 0; t < threads; t++) if ((sum += histogram[t][writes][us]) >= total * share) return us;
    return 0;
}

int main(int count, char **words) {
    pthread_t ids[64];
    port = atoi(words[1]), nodes = atoi(words[2]), threads = atoi(words[3]), connections = atoi(words[4]), depth = atoi(words[5]);
    keys = atoi(words[6]), reads = atof(words[7]), skew = atof(words[8]), seconds = atof(words[9]), rate = atof(words[10]);
    victim = atoi(words[11]), signal_number = atoi(words[12]), tags = words + 13, tag_count = count - 13;
    sleeps = getenv("SLEEPS") != 0;
    double total = 0, sum = 0;
    for (long rank = 1; rank <= keys; rank++) total += pow(rank, -skew);
    for (long rank = 1, at = 0; rank <= keys; rank++)
        for (sum += pow(rank, -skew); at < DRAWS && at < sum / total * DRAWS; at++) draws[at] = rank * 7919 % keys;
    for (int at = DRAWS, other, it; --at;) other = lrand48() % (at + 1), it = draws[at], draws[at] = draws[other], draws[other] = it;
    pthread_barrier_init(&ready, 0, threads + 1);
    for (long i = 0; i < threads; i++) pthread_create(ids + i, 0, drive, (void *)i);
    if (pthread_barrier_wait(&ready)) began = now();
    pthread_barrier_wait(&ready);
    if (victim) follow();
    for (int i = 0; i < threads; i++) pthread_join(ids[i], 0);
    long by_period[PERIODS] = {0}, answered = 0, last = fmin(seconds * 20, PERIODS);
    for (int t = 0; t < threads; t++) for (int p = 0; p < PERIODS; p++) by_period[p] += periods[t][p];
    for (int p = 6; p < (victim ? 20 : last); p++) answered += by_period[p];
    printf("%.0fk/s r %d/%d w %d/%d", answered * 0.02 / ((victim ? 20 : last) - 6), quantile(0, .5), quantile(0, .99), quantile(1, .5), quantile(1, .99));
    for (int t = 1; t < threads; t++) *worst = fmax(*worst, worst[t]), *back = fmin(*back, back[t]);
    if (victim) printf(" first %.0f ms, worst %.0f ms, k/s by 50 ms:", *back * 1e3, *worst * 1e3);
    for (int p = 20; victim && p < 32; p++) printf(" %ld", by_period[p] / 50);
    puts("");
}
