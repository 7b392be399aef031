-- ARGV has a cursor for each key's fields, and then the hold. The reply has the next cursors.
local hold, cursors = tonumber(ARGV[#ARGV]), {}
local function released(at)
  return at >= hold and at < 2 * hold and string.format('%.0f', at - hold)
end
local function fields_can_expire(key)
  local why = string.lower(redis.pcall('HPEXPIRETIME', key, 'FIELDS', 1, '').err or '')
  return not (string.find(why, 'unknown') or string.find(why, 'feature level'))
end
for i, key in ipairs(KEYS) do
  local at = released(redis.call('PEXPIRETIME', key))
  if at then redis.call('PEXPIREAT', key, at) end
  cursors[i] = '0'
  if redis.call('TYPE', key).ok == 'hash' and fields_can_expire(key) then
    local step = redis.call('HSCAN', key, ARGV[i], 'COUNT', 1000, 'NOVALUES')
    cursors[i] = step[1]
    for first = 1, #step[2], 4000 do
      local fields = {unpack(step[2], first, math.min(#step[2], first + 3999))}
      for j, held in ipairs(redis.call('HPEXPIRETIME', key, 'FIELDS', #fields, unpack(fields))) do
        at = released(held)
        if at then redis.call('HPEXPIREAT', key, at, 'FIELDS', 1, fields[j]) end
      end
    end
  end
end
return cursors
