-- Changes the record in KEYS[1]. From its second word on, ARGV has each field with its old and new value, which are
-- empty for none. The reply says whether all had their old values. If so, KEYS[2] remembers ARGV[1] for an hour.
for i = 2, #ARGV, 3 do
  if (redis.call('HGET', KEYS[1], ARGV[i]) or '') ~= ARGV[i + 1] then return 0 end
end
for i = 2, #ARGV, 3 do
  if ARGV[i + 2] == '' then redis.call('HDEL', KEYS[1], ARGV[i]) else redis.call('HSET', KEYS[1], ARGV[i], ARGV[i + 2]) end
end
if KEYS[2] then redis.call('SET', KEYS[2], ARGV[1], 'EX', 3600) end
return 1
