-- KEYS has a position key and the hash of stages. ARGV has the start of the position's stamp, a range of slots, and
-- its new stage, which is empty for none. The reply is the stage that the range then has, or nil if the slot is
-- another process's.
local old = redis.call('HGET', KEYS[2], ARGV[2])
if old == 'done' then return old end
if string.find(redis.call('GET', KEYS[1]) or '', ARGV[1], 1, true) ~= 1 then return false end
if ARGV[3] == '' then redis.call('HDEL', KEYS[2], ARGV[2]) else redis.call('HSET', KEYS[2], ARGV[2], ARGV[3]) end
return ARGV[3]
