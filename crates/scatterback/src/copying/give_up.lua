-- Gives a position key the stamp in ARGV[2] and no position, if it still belongs to the process in ARGV[1].
local process, keys = string.match(redis.call('GET', KEYS[1]) or '', '^(%x+)%.%x+ (%S+)')
if process == ARGV[1] then redis.call('SET', KEYS[1], ARGV[2] .. ' ' .. keys .. ' ') end
