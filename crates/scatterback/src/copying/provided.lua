-- What a script begins with that may run only while the record in KEYS[1] has the value ARGV[2] in the field ARGV[1].
if redis.call('HGET', KEYS[1], ARGV[1]) ~= ARGV[2] then return false end
