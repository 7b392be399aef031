-- Gives the other keys, which are positions, the first stamp of the process whose stamps begin with ARGV[3]. The reply
-- has each position, or nil if there was no key. After a refusal it is empty. A late repeat changes nothing.
local positions = {}
for i = 2, #KEYS do
  local stamp, keys, position = string.match(redis.call('GET', KEYS[i]) or '', '^(%S+) (%S+) (.*)')
  if stamp == 'refused' then position = '' end
  if string.find(stamp or '', ARGV[3], 1, true) ~= 1 then
    redis.call('SET', KEYS[i], ARGV[3] .. '0 ' .. (keys or 0) .. ' ' .. (position or ''))
  end
  positions[i - 1] = position or false
end
return positions
