-- Makes all the ranges of slots in ARGV done, or none. The reply says which. It may be repeated, although each range's
-- process forgets its stage once that is done: KEYS[2] remembers the attempt that ARGV[1] names.
if redis.call('GET', KEYS[2]) == ARGV[1] then return 1 end
for i = 2, #ARGV do
  if not string.find(redis.call('HGET', KEYS[1], ARGV[i]) or '', '^stopped ') then return 0 end
end
for i = 2, #ARGV do redis.call('HSET', KEYS[1], ARGV[i], 'done') end
redis.call('SET', KEYS[2], ARGV[1], 'EX', 3600)
return 1
