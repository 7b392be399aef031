-- Scripts, separated by blank lines, that would run for very long or take very much memory, each in
-- its own way. All must be halted. `examples/costs.rs` shows how long that takes.
while true do end

while true do pcall(function() while true do end end) end

while true do xpcall(function() while true do end end, function() while true do end end) end

coroutine.resume(coroutine.create(function() while true do end end))

pcall(string.find, string.rep('a', 220), '.-.-.-.-b')

pcall(string.gsub, string.rep('a', 100000), '[' .. string.rep('b', 100000) .. ']', '')

local s = string.rep('a', 1e6) while true do s:find(string.rep('a', 1000) .. 'b', 1, true) end

local s = string.rep('(', 1e6) s:find('%b()')

local s = string.rep('a', 1e5) while true do s:gsub('.', '%0%0') end

local s = string.rep('a', 1e5) while true do for _ in s:gmatch('(.)') do end end

pcall(string.rep, 'a', 2 ^ 40)

local s = 'a' while true do s = s .. s end

local s = '' for i = 1, 1e9 do s = i .. s end

local a, b = string.rep('\0', 4e6), string.rep('\0', 4e6) while true do local _ = a < b end

local a, b = string.rep('a', 4e6), string.rep('a', 4e6) while true do local _ = a == b end

local s, t = string.rep('a', 4e6), {x = 1} while true do local _ = t[s] end

local s = string.rep(' ', 1e6) .. '1' while true do local _ = s + 0 end

local s = '2.' .. string.rep('2250738585072011', 40) .. 'e-308' while true do local _ = s + 0 end

local t = {} for i = 1, 1e9 do t[i] = i end

local t = {} for i = 1, 1e9 do t[i] = {} end

local t = {} for i = 1, 1e9 do t[i] = {i, x = i} end

local t = {} for i = 1, 1e9 do t[-i] = i end

local t = {} for i = 1, 1e9 do t['k' .. i] = i end

local t = {} for i = 1, 1e5 do t[-i] = i end for i = 1, 1e9 do local _ = t[-(i * 7919 % 1e5)] end

local t = {} for i = 1, 5e4 do t[-i] = 1 end for i = 1, 5e4 do t[-i] = nil end while true do next(t) end

local t = {} while true do table.insert(t, 1, 0) end

table.insert({}, -2 ^ 50, 0)

local t = {} for i = 1, 1e5 do t[i] = i * 7919 % 1e5 end while true do table.sort(t) end

local t = {1, 2, 3} while true do table.sort(t, function() return true end) end

local t = {} for i = 1, 7000 do t[i] = i end while true do unpack(t) end

local t = {} for i = 1, 7000 do t[i] = '' end while true do table.concat(t) end

local function f(...) return f(1, ...) end f()

local function f() return 1 + f() end while true do pcall(f) end

local function f() pcall(f) pcall(f) end f()

local function f() coroutine.resume(coroutine.create(f)) coroutine.resume(coroutine.create(f)) end f()

local function f() string.gsub('a', '.', f) end while true do pcall(f) end

while true do pcall(error, 'x') end

while true do pcall(function() return {} + 1 end) end

local s = string.rep('a', 1e6) while true do pcall(error, s) end

local x = 0 while true do local function f() return x end end

local t = {} for i = 1, 90 do t = setmetatable({}, {__index = t}) end while true do local _ = t.x end

while true do local _ = tostring(1.7976931348623157e308) end

while true do local _ = tostring(0.3) end

while true do string.format('%99.99f', 1e308) end

while true do string.format('%.99e', 5e-324) end

while true do string.format('%d %s', 1, 'a') end

while true do math.fmod(1e308, 3e-308) end

while true do math.sin(1e300) local _ = 1.1 ^ 2.2 end

local x = 1e-310 while true do x = x * 1.0000001 / 1.0000001 end

local s = 'return ' .. string.rep('a or ', 5e4) .. 'a' while true do loadstring(s) end

local s = string.rep('x = function() end ', 1e3) while true do loadstring(s) end

local s = string.rep('(', 1e3) while true do loadstring(s) end

load(function() return ' ' end)

local t = {} for i = 1, 40 do t = {t, t} end cjson.encode(t)

local t = {} t[1] = t while true do pcall(cjson.encode, t) end

cjson.encode_sparse_array(false, 0) cjson.encode({[2 ^ 40] = 1})

local s = string.rep('\1', 1e6) while true do cjson.encode(s) end

local s = '[' .. string.rep('{"a":1.5},', 1e4) .. '1]' while true do cjson.decode(s) end

local s = string.rep('[', 1e4) while true do pcall(cjson.decode, s) end

local t = {} for i = 1, 15 do t = {t, t, t, t, t, t} end cmsgpack.pack(t)

local s = string.rep('\145', 1e4) while true do pcall(cmsgpack.unpack, s) end

local s = string.rep('x', 1e5) while true do struct.pack(s) end

local s = string.rep('a', 1e6) while true do redis.sha1hex(s) end

while true do redis.pcall('PING') end

local t = {} for i = 1, 40 do t = {t, t} end return t

local s = string.rep('a', 1e6) local t = {} for i = 1, 1e4 do t[i] = s end return t
