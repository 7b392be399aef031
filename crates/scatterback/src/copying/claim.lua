-- Gives a position key the stamp in ARGV, and returns its position. After a refusal it has none.
local stamp, keys, position = string.match(redis.call('GET', KEYS[1]) or '', '^(%S+) (%S+) (.*)')
if not stamp or stamp == 'refused' then position = '' end
redis.call('SET', KEYS[1], ARGV[1] .. ' ' .. (keys or 0) .. ' ' .. position)
return position
